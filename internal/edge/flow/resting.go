package flow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// A task rests while the range of its samples shows that it can give no event. Its channels work that range out once
// for all their readers, keep the pushes on a tape, and rouse the task with the first that might matter.
//
//	state    is fed                         has windows  when
//	awake    each push                      yes          it may raise or end an alert
//	resting  once a second, from the tapes  yes          it is calm
//	hollow   likewise                       no           and the tapes could fill its windows again
//	asleep   nothing                        no           and every sensor has stayed known, and each gate the same
//
// A tape has just what the front would have been pushed. So late input is found, and reviewed, as if it had been awake.

// rest is a front's while it rests.
type rest struct {
	places []place // By input.
	// hollowFrom is zero unless it is hollow. The tapes have all of its input after that.
	hollowFrom sample.Time
	// asleepAt is zero unless it is asleep, and then how far its stages have come.
	asleepAt sample.Time
	// watching is nil, or what it has watched since it fell asleep.
	watching []watch
}

// use is what a task does with one input.
type use struct{ tests, gates bool }

// runResting moves the resting tasks on, just before their input is secured, and lets others rest.
func (r *Runner) runResting() {
	for chans.Sleep(r.ctx, untilPast(400*time.Millisecond)) {
		placed := r.placed.Load()
		for _, t := range placed.calm {
			t.mu.Lock()
			if t.rest == nil && !r.stalls.has(t) {
				t.tryToRest()
			}
			r.tend(t)
			for i := 0; t.front != nil && i < len(t.front.preludes); i++ {
				t.front.preludes[i].trim(t.front.done-t.reach, math.MaxInt)
			}
			t.mu.Unlock()
		}
	}
}

// runRousing wakes tasks, first those that have least to read.
func (r *Runner) runRousing() {
	var list []*task
	for {
		if more := r.roused.take(); len(more) > 0 {
			list = append(list, more...)
			slices.SortStableFunc(list, func(a, b *task) int { return cmp.Compare(a.rate*a.reach.Seconds(), b.rate*b.reach.Seconds()) })
		}
		if len(list) == 0 {
			select {
			case <-r.ctx.Done():
				return
			case <-r.roused.wake:
				continue
			}
		}
		t := list[0]
		list[0], list = nil, list[1:]
		t.mu.Lock()
		r.rouse(t)
		t.mu.Unlock()
	}
}

// tryToRest needs t.mu held, as all that follows does.
func (t *task) tryToRest() {
	front := t.front
	if t.stopped || !t.isReading || front == nil || t.fetching || t.fed || len(t.dirty) > 0 || !t.reviewing.Empty() || !front.isIdle() {
		return
	}
	t.isRoused.Store(false)
	var places []place
	for i := range t.channels {
		in, seen := &t.channels[i], front.preludes[i].valuesAfter(front.done-t.settling)
		at, ok := place{}, len(in.early) == 0
		if ok {
			at, ok = in.rest(t, i, front.cursors[i], front.done-t.settling, seen)
		}
		if !ok {
			t.isRoused.Store(true) // Its other inputs may have missed a push.
			break
		}
		places = append(places, at)
	}
	if len(places) > 0 {
		t.rest = &rest{places: places}
	}
}

// isIdle reports whether only new samples could give the run anything to say.
func (r *run) isIdle() bool {
	hasWork := len(r.open)+len(r.changed)+len(r.givens)+len(r.recovered) > 0 || r.pin != sample.Forever || r.done < r.since
	isIdle := false
	return !hasWork && r.guard.Do(func() { isIdle = r.stages.IsIdle() }) && isIdle
}

// tend brings a task up to date, if it rests.
func (r *Runner) tend(t *task) {
	if t.rest == nil || t.stopped {
		return
	}
	if t.isRoused.Load() || !t.sleep() && !t.readTapes(r.placed.Load().table.Deaf) || slices.Max(t.front.cursors) > t.front.done+maxLead {
		r.rouse(t)
	}
}

// sleep moves a hollow task's front on without its stages, if all its input is even.
func (t *task) sleep() bool {
	front, rest := t.front, t.rest
	if rest.hollowFrom == 0 {
		return false
	}
	var few [4]sample.Time
	heads, evenSince := few[:0], cmp.Or(rest.asleepAt, front.done)-t.settling
	for i := range rest.places {
		g := t.channels[i].glance(&rest.places[i], front.done-t.reach)
		if g.uneven > evenSince || t.uses[i].gates && g.changed > evenSince || t.strains(i, g) {
			return false
		}
		heads, rest.places[i].read = append(heads, g.head), rest.places[i].kept
	}
	if t.isRoused.Load() {
		return false
	}
	rest.asleepAt = cmp.Or(rest.asleepAt, front.done)
	copy(front.cursors, heads)
	front.done = slices.Min(heads)
	return true
}

// strains reports whether a hollow task holds on to much more than a tape keeps.
func (t *task) strains(input int, g glimpse) bool {
	return t.rest.hollowFrom != 0 && g.crowdedOut > t.front.done-t.reach/2 && g.crowdedOut > t.front.preludes[input].span.To
}

// readTapes feeds a resting task, and makes it hollow if it can be. It reports false if the task must wake instead.
func (t *task) readTapes(deaf sample.Spans) bool {
	front, rest := t.front, t.rest
	from, ends, needed := front.start, make([]end, 0, 4), sample.Forever
	if rest.hollowFrom != 0 {
		needed = front.done - t.reach
	}
	for i := range rest.places {
		at := &rest.places[i]
		if t.strains(i, t.channels[i].glance(at, needed)) {
			return false
		}
		ends = append(ends, t.channels[i].endOf(at.tape))
		from = max(from, front.preludes[i].startWith(at.kept.span.To))
	}
	if t.isRoused.Load() {
		return false
	}
	if rest.hollowFrom == 0 && t.reach != 0 && from <= max(front.done-t.reach, min(front.emptyThrough, front.done)) {
		front.guard.Do(front.stages.Hollow)
		rest.hollowFrom, front.kept = from, sample.Forever
	}
	t.endSleep(ends)
	t.feedTapes(rest.places, ends, deaf, func() { front.advance() })
	return true
}

// endSleep brings the stages of a task that is asleep to where its front is.
func (t *task) endSleep(ends []end) {
	front, rest := t.front, t.rest
	if rest.asleepAt == 0 {
		return
	}
	from := max(rest.asleepAt, front.done-plan.Stale)
	front.guard.Do(func() {
		front.stages.Leap(from)
		t.replayTapes(front.stages, from, ends)
	})
	rest.asleepAt, rest.watching = 0, nil
}

// replayTapes gives some stages all that the front has had after some time.
func (t *task) replayTapes(stages *stage.Task, from sample.Time, ends []end) {
	var parts excerpts
	for i, at := range t.rest.places {
		fetched, span := &t.front.preludes[i], sample.Span{From: from, To: t.front.cursors[i]}
		for n := range fetched.chunks {
			parts = parts.add(i, &fetched.chunks[n], span)
		}
		span.From = max(from, fetched.span.To)
		for c := range at.kept.upTo(&ends[i]) {
			parts = parts.add(i, c, span)
		}
	}
	for _, part := range parts.sorted() {
		stages.Advance(min(part.within.From, t.front.done), nil)
		for run := range sample.Runs(part.runs) {
			*run = run.Clip(part.within)
			stages.Feed(t.inputs[part.input].Turbine, run)
		}
	}
	stages.Advance(t.front.done, nil)
}

// feedTapes gives the front what it has not had from some places, and calls advance after each part.
func (t *task) feedTapes(places []place, ends []end, deaf sample.Spans, advance func()) {
	parts := make(excerpts, 0, 8)
	for i := range places {
		for c := range places[i].read.upTo(&ends[i]) {
			parts = parts.add(i, c, sample.Span{From: t.front.cursors[i], To: sample.Forever})
		}
		places[i].read = ends[i].last
	}
	for _, part := range parts.sorted() {
		t.front.feed(part.input, new(part.stretch()), deaf)
		advance()
	}
}

// rouse wakes a task, if it rests.
func (r *Runner) rouse(t *task) {
	if t.rest == nil || t.stopped {
		return
	}
	front, ends := t.front, t.resumePushes()
	t.endSleep(ends)
	if t.rest.hollowFrom != 0 && len(t.condition().Steps) > 0 {
		front.guard.Do(func() { t.fillWindows(ends) })
	}
	places := t.rest.places
	t.rest = nil
	t.feedTapes(places, ends, r.placed.Load().table.Deaf, func() { r.advance(t) })
	r.catchUp(t)
}

// fillWindows puts new stages in place of hollow ones.
func (t *task) fillWindows(ends []end) {
	front := t.front
	from := max(front.start, front.done-t.reach) // It has had no samples before the tapes' start, if that is later.
	stages := front.startStages(from)
	stages.Resume(front.done, nil)
	stages.Keep(from)
	t.replayTapes(stages, max(from, t.rest.hollowFrom), ends)
	stages.Succeed(front.stages)
	front.stages, front.kept = stages, from+t.condition().LookBack()
}

// resumePushes has them come to a resting task again. It returns the end of each tape before those.
func (t *task) resumePushes() (ends []end) {
	for i, at := range t.rest.places {
		in := &t.channels[i]
		tapeEnd, head := in.rouse(t, at.tape)
		ends, in.pushed, in.head = append(ends, tapeEnd), head, max(in.head, head)
	}
	return ends
}

// restsThrough returns a resting task's waiver, if that is all that it has to tell the ledger.
func (t *task) restsThrough() (_ sample.Time, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rest == nil || t.stopped || !t.isOwned || t.until != sample.Forever || !t.reviewing.Empty() {
		return 0, false
	}
	front := t.front
	return t.secured, len(t.dirty)+len(t.blind)+len(t.reread)+len(front.blind)+len(front.holes)+len(front.unjudged)+len(front.changed) == 0
}

// pushedThrough returns how far the slowest and the fastest of a resting task's tapes have come.
func (t *task) pushedThrough() (slowest, fastest sample.Time) {
	slowest = sample.Forever
	for i := range t.rest.places {
		head := t.channels[i].glance(&t.rest.places[i], 0).head
		slowest, fastest = min(slowest, head), max(fastest, head)
	}
	return slowest, fastest
}

// setFront puts another run, or none, in the front's place.
func (t *task) setFront(next *run) {
	if t.rest != nil {
		t.resumePushes()
	}
	t.front, t.rest = next, nil
}
