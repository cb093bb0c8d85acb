package flow

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// A task's detector runs only while it may have something to say. Its channels work out the range of each push once for all
// their readers, keep the pushes on a tape, and rouse the task with the first that might matter.
//
//	state    is fed         has windows  when
//	awake    each push      yes          it may raise or end an alert
//	dozing   once a second  yes          no "for" could run out sooner
//	resting  once a second  yes          a guard shows that it is calm (guard.go)
//	hollow   once a second  no           and the tapes could fill its windows again
//	asleep   nothing        no           and every sensor has stayed known, and each gate the same (sleep.go)
//
// A tape has just what the front would have been pushed. So late input is found, and reviewed, as if it had been awake.

// longestDoze is how much of a backlog a task lets wait. One that is hollow may leap over that (leap.go), and lets longestLeap wait.
const longestDoze, longestLeap = 5 * sample.Second, 30 * sample.Second

// rest is a front's while it rests.
type rest struct {
	// hollowFrom is zero unless it is hollow. The tapes have all of its input after that.
	hollowFrom sample.Time
	// asleepAt is zero unless it is asleep, and then how far its stages have come.
	asleepAt sample.Time
	// leaptFrom is the same, while it leaps over a backlog.
	leaptFrom sample.Time
	// watching is nil, or what it has watched since it fell asleep.
	watching []watch
}

// runResting moves the listed tasks on, just before their input is secured, and lets each rest as deeply as it can.
func (r *Runner) runResting() {
	for chans.Sleep(r.ctx, untilPast(400*time.Millisecond)) {
		channels, now := *r.channels.Load(), sample.Now()
		placed := r.placed.Load()
		asleep := countSleepers(channels, placed.table, now)
		if r.placed.Load() != placed {
			continue // Others may have pushed some of that.
		}
		listed, secured, _ := r.roster.call()
		if secured <= now-usualLag {
			r.roster.list(placed.list...)
		}
		r.moveAllOn(listed)
		// Those that had been stirred now hold on to what they need.
		for _, c := range channels {
			c.mu.Lock()
			c.sleptThrough = asleep.through
			c.mu.Unlock()
		}
		for _, t := range listed {
			t.mu.Lock()
			r.settle(t, now)
			t.mu.Unlock()
		}
		_, _, asleep.round = r.roster.call()
		r.asleep.Store(asleep)
		r.sealer.poke()
	}
}

func (r *Runner) moveAllOn(tasks []*task) {
	const fewTasks = 200
	var work sync.WaitGroup
	for share := range slices.Chunk(tasks, max(fewTasks, len(tasks)/r.workers()+1)) {
		work.Go(func() {
			for _, t := range share {
				t.mu.Lock()
				r.moveOn(t)
				t.mu.Unlock()
			}
		})
	}
	work.Wait()
}

// moveOn needs t.mu held, as all that follows does.
func (r *Runner) moveOn(t *task) {
	if t.isHeavy.Load() && !t.isAsleep() {
		r.schedule(t)
	} else {
		r.tend(t)
	}
	for i := 0; t.front != nil && i < len(t.front.preludes); i++ {
		t.front.preludes[i].trim(t.front.done-t.reach, math.MaxInt)
	}
}

// settle takes a task to the next state of rest, if it can.
func (r *Runner) settle(t *task, now sample.Time) {
	switch {
	case t.calm == nil || t.stopped || !t.isReading || t.front == nil || r.stalls.has(t):
	case t.isAsleep():
		if t.sleepsSoundly(now) {
			r.roster.unlist(t)
		}
	case t.rest == nil && !t.tryToRest():
	case t.followTapes():
		t.tryToSleep(now)
	default:
		t.isRoused.Store(true)
		r.schedule(t)
	}
}

// tend has a task work through all that it has been pushed.
func (r *Runner) tend(t *task) {
	if t.stopped || !t.isReading {
		return
	}
	if t.isAsleep() && !t.isStirred.Load() && !t.isRoused.Load() {
		t.followSleep()
		return
	}
	t.endSleep()
	if r.takePushes(t); t.chooseFrontiers() {
		r.takePushes(t)
	}
	if t.sortLateSwitches() {
		r.stirred.add(t)
	}
	t.nudge()
	r.catchUp(t)
}

func (r *Runner) takePushes(t *task) {
	for i := range t.channels {
		t.channels[i].taken = t.channels[i].collect(t.channels[i].taken)
	}
	if t.isRoused.Load() { // It was before it could have the push that it is for.
		t.rouse()
	}
	deaf, stalled, someEarly := r.placed.Load().table.Deaf, r.stalls.has(t), false
	leaps, leapsOn := t.mayLeap()
	if leaps = leaps && !stalled; !leaps {
		t.land()
	}
	for i := range t.channels {
		in := &t.channels[i]
		for _, stretch := range in.taken {
			t.take(i, stretch, deaf, stalled, leaps)
		}
		clear(in.taken)
		in.taken, someEarly = in.taken[:0], someEarly || len(in.early) > 0
	}
	if leaps {
		t.leap()
		if leapsOn && !t.hasMissedPushes() {
			r.advance(t)
			return
		}
		t.land()
	}
	r.advance(t)
	for before := -sample.Forever; someEarly && t.front != nil && t.front.done > before; {
		if before = t.front.done; t.hasMissedPushes() {
			t.rouse()
		}
		r.takeAllEarly(t, deaf)
	}
}

// arm has a task scheduled when its input may have got to where it has something to say.
// Of the channels that have yet to, the furthest is likely to be the last.
func (t *task) arm() {
	front, slowest := t.front, slices.Min(t.front.cursors)
	t.quietThrough = slowest
	var dozesThrough sample.Time
	switch {
	case !t.isReading:
		return
	case len(t.dirty) > 0 && t.dirty[0].From >= front.done: // Its review waits for it.
	case t.rest != nil && t.rest.hollowFrom != 0:
		t.quietThrough += longestLeap
	case t.rest != nil:
		t.quietThrough += longestDoze
	case t.canDoze && front.isIdle():
		front.guard.Do(func() { t.quietThrough = max(slowest, min(front.stages.QuietThrough(), slowest+longestDoze)) })
		dozesThrough = t.quietThrough
	}
	t.doze(dozesThrough)
	if t.spacing != 0 {
		t.quietThrough = max(t.quietThrough, slowest-slowest%t.spacing+t.spacing-1)
	}
	last := slices.Index(front.cursors, slowest)
	for i, cursor := range front.cursors {
		if front.cursors[last] < cursor && cursor <= t.quietThrough {
			last = i
		}
	}
	t.channels[last].wakeAfter(t.quietThrough)
}

func (t *task) tryToRest() bool {
	front := t.front
	if t.fetching || !front.isIdle() {
		return false
	}
	isInside := front.stages.IsInside()
	rests := isInside
	for i := 0; isInside && i < len(t.channels); i++ {
		in := &t.channels[i]
		rests = len(in.early) == 0 && in.rest(front.cursors[i], front.done-t.settling, &front.preludes[i]) && rests
	}
	if rests {
		t.rest = new(rest)
	} else {
		t.wakeReaders(!isInside)
	}
	return rests
}

func (t *task) wakeReaders(isBeyond bool) {
	for i := range t.channels {
		t.channels[i].wake(isBeyond)
	}
	t.rest = nil
	t.isRoused.Store(false)
}

// isIdle reports whether only new samples could give the run anything to say.
func (r *run) isIdle() bool {
	hasWork := len(r.open)+len(r.changed)+len(r.givens)+len(r.recovered) > 0 || r.pin != sample.Forever || r.done < r.since
	isIdle := false
	return !hasWork && r.guard.Do(func() { isIdle = r.stages.IsIdle() }) && isIdle
}

// followTapes lets go of what a resting task can do without, and makes it hollow if it can be.
// It reports false if one that is hollow holds on to much more than a tape keeps.
func (t *task) followTapes() bool {
	front, rest := t.front, t.rest
	from, needed := front.start, sample.Forever
	if rest.hollowFrom != 0 {
		needed = front.done - t.reach
	}
	for i := range t.channels {
		in := &t.channels[i]
		in.channel.mu.Lock()
		in.keepFrom(needed)
		start, crowdedOut := in.kept.span.To, in.tape.crowdedOut
		in.channel.mu.Unlock()
		if rest.hollowFrom != 0 && crowdedOut > max(front.done-t.reach/2, front.preludes[i].span.To) {
			return false
		}
		from = max(from, front.preludes[i].startWith(start))
	}
	if rest.hollowFrom == 0 && t.reach != 0 && !t.isRoused.Load() && from <= max(front.done-t.reach, min(front.emptyThrough, front.done)) {
		front.guard.Do(front.stages.Hollow)
		rest.hollowFrom, front.kept = from, sample.Forever
	}
	return true
}

// replayTapes gives some stages all that the front has had after some time.
func (t *task) replayTapes(stages *stage.Task, from sample.Time) {
	var parts excerpts
	for i := range t.channels {
		in := &t.channels[i]
		in.channel.mu.Lock()
		kept, end := in.kept, in.tape.end()
		in.channel.mu.Unlock()
		fetched, span := &t.front.preludes[i], sample.Span{From: from, To: t.front.cursors[i]}
		for n := range fetched.chunks {
			parts = parts.add(i, &fetched.chunks[n], span)
		}
		span.From = max(from, fetched.span.To)
		for c := range kept.upTo(&end) {
			parts = parts.add(i, c, span)
		}
	}
	for _, part := range parts.sorted() {
		stages.Advance(min(part.within.From, t.front.done), nil)
		stages.FeedAll(t.inputs[part.input].Turbine, part.runs, part.within)
	}
	stages.Advance(t.front.done, nil)
}

// rouse wakes a task, if it rests.
func (t *task) rouse() {
	t.endSleep()
	if t.land(); t.rest != nil && t.rest.hollowFrom != 0 && len(t.condition().Steps) > 0 {
		t.front.guard.Do(t.fillWindows)
	}
	t.wakeReaders(false)
}

// fillWindows puts new stages in place of hollow ones.
func (t *task) fillWindows() {
	front := t.front
	from := max(front.start, front.done-t.reach) // It has had no samples before the tapes' start, if that is later.
	stages := front.startStages(from)
	stages.Resume(front.done, nil)
	stages.Keep(from)
	t.replayTapes(stages, max(from, t.rest.hollowFrom))
	stages.Succeed(front.stages)
	front.stages, front.kept = stages, from+t.condition().LookBack()
}

// setFront puts another run, or none, in the front's place.
func (t *task) setFront(next *run) {
	if t.rest != nil {
		t.followSleep()
		t.wakeReaders(false)
		for i := range t.channels {
			t.channels[i].head = max(t.channels[i].head, t.channels[i].pushedThrough())
		}
	}
	if t.front != nil {
		t.deafThrough = max(t.deafThrough, t.front.lostThrough)
	}
	t.front = next
}
