package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file has the deepest rest, in which a task is given nothing. Its methods of a task need t.mu held.

// sleepers is how far all the channels of the tasks that are asleep had come at one moment, and who had pushed them.
type sleepers struct {
	through, lag sample.Time
	processes    []process
	round        int // The roster's.
}

// countSleepers also stirs those whose channels have fallen behind, so that they hold no others back.
func countSleepers(channels map[channelID]*channel, table *route.Table, now sample.Time) *sleepers {
	all := &sleepers{through: now}
	for id, c := range channels {
		c.mu.Lock()
		if c.hasSleepers() && c.tape.span.To <= now-usualLag {
			c.stirIf(func(*reader) bool { return true })
		}
		if c.hasSleepers() {
			lane := table.LaneOf(id.Group)
			if p := (process{lane.Primary, lane.Tenure.Boot}); !slices.Contains(all.processes, p) {
				all.processes = append(all.processes, p)
			}
			all.through = min(all.through, c.tape.span.To)
		}
		c.mu.Unlock()
	}
	all.lag = now - all.through
	return all
}

func (t *task) isAsleep() bool { return t.rest != nil && t.rest.asleepAt != 0 && !t.stopped }

// tryToSleep needs all of a hollow task's input to be even, and to keep up.
func (t *task) tryToSleep(now sample.Time) {
	front := t.front
	if t.rest.hollowFrom == 0 || t.rest.leaptFrom != 0 || front.done <= now-usualLag+sample.Second {
		return
	}
	for i := range t.channels {
		in := &t.channels[i]
		in.channel.mu.Lock()
		may := in.maySleep(front.done)
		in.channel.mu.Unlock()
		if !may {
			return
		}
	}
	isSettled := true
	if front.guard.Do(func() { isSettled = front.stages.IsSettled() }); !isSettled {
		return
	}
	t.isStirred.Store(false)
	t.rest.asleepAt = front.done
	front.guard.Do(func() { front.stages.Leap(front.done) }) // That frees its queues.
	for i := range t.channels {
		t.channels[i].sleep(front.done, front.cursors[i])
	}
}

// maySleep needs the channel's mutex held.
func (r *reader) maySleep(done sample.Time) bool {
	c, evenSince := r.channel, done-r.task.settling
	r.keepFrom(done - r.task.reach)
	isEven := c.ahead == nil && c.survey.Uneven <= evenSince && (!r.gates || c.survey.Changed <= evenSince)
	return isEven && r.kept == c.tape.first && c.tape.crowdedOut <= done-r.task.reach-restLag && !r.task.isRoused.Load()
}

func (r *reader) sleep(done, cursor sample.Time) {
	c := r.channel
	c.mu.Lock()
	defer c.mu.Unlock()
	if !r.maySleep(done) {
		r.evenThrough = cursor
		r.task.isStirred.Store(true)
		return
	}
	if !c.hasSleepers() || done < c.sleptThrough {
		c.sleptThrough = done
	}
	r.asleep, r.place, r.unread, r.wakesAfter = true, place{}, nil, 0
	c.awake, c.gatesAsleep = without(c.awake, r), c.gatesAsleep || r.gates
}

// followSleep moves a task's front on without its stages, if it is asleep, as far as its input has been even.
func (t *task) followSleep() {
	if !t.isAsleep() {
		return
	}
	vouched := sample.Time(t.vouched.Swap(0))
	for i := range t.channels {
		in := &t.channels[i]
		in.channel.mu.Lock()
		if in.asleep {
			in.evenThrough = in.channel.tape.span.To
		}
		t.front.cursors[i], in.pushed, in.head = in.evenThrough, in.evenThrough, max(in.head, in.evenThrough)
		in.channel.mu.Unlock()
	}
	t.front.done = slices.Min(t.front.cursors)
	t.secured = max(t.secured, min(vouched, t.front.done))
}

// endSleep brings the stages of a task that is asleep to where its front is. It is then hollow.
func (t *task) endSleep() {
	if !t.isAsleep() {
		return
	}
	for i := range t.channels {
		in := &t.channels[i]
		in.channel.mu.Lock()
		in.channel.stir(in.reader)
		in.channel.mu.Unlock()
	}
	t.followSleep()
	t.leapTo(t.rest.asleepAt, t.front.done)
	t.rest.asleepAt, t.rest.watching = 0, nil
}

// restsThrough returns a resting task's waiver, if that is all that it has to tell the ledger.
func (t *task) restsThrough() (_ sample.Time, ok bool) {
	if t.rest == nil || t.stopped || !t.isOwned || t.until != sample.Forever || !t.reviewing.Empty() {
		return 0, false
	}
	front := t.front
	return max(t.secured, t.waitedThrough()), len(t.dirty)+len(t.blind)+len(t.reread)+len(front.blind)+len(front.holes)+len(front.unjudged)+len(front.changed) == 0
}

// sleepsSoundly reports whether a task that is asleep can do without its place in the roster.
// All that it has fetched must have been secured, and forgotten.
func (t *task) sleepsSoundly(now sample.Time) bool {
	secured, ok := t.restsThrough()
	return ok && secured > max(t.rest.asleepAt, now-usualLag) && !slices.ContainsFunc(t.front.preludes, func(p prelude) bool { return p.size > 0 })
}
