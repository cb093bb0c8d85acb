package flow

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	fetchRetry = 100 * time.Millisecond
	// stepSamples is about how much a run takes at once, which bounds how long it keeps its task.
	stepSamples = 250_000
)

// stride is how far a replay goes at once. It grows while there is nothing to read, so a long silence takes few steps.
type stride struct {
	usual, next sample.Time
}

func strideOf(rate float64) stride {
	usual := sample.Time(min(max(stepSamples/max(rate, 1), 1), 600) * float64(sample.Second))
	return stride{usual, usual}
}

func (s *stride) after(got []fetched) {
	if slices.ContainsFunc(got, func(one fetched) bool { return one.Stretch != nil && len(one.Runs) > 0 }) {
		s.next = s.usual
		return
	}
	s.next = min(2*s.next, 8*s.usual)
}

// catchUp has a task fetch what no push will bring, unless it is doing so. The caller holds t.mu.
func (r *Runner) catchUp(t *task) {
	if work := r.beginCatchUp(t); work != nil {
		r.work.Go(work)
	}
}

// beginCatchUp returns the work of one, or nil. Those that are all begun before any is at work share the most.
func (r *Runner) beginCatchUp(t *task) (work func()) {
	if t.fetching || t.stopped || t.front == nil || t.rest != nil || !t.behind() {
		return nil
	}
	t.setFetching(true)
	c := &catching{asked: sample.Now(), step: strideOf(t.rate)}
	r.rideWithFront(t, c)
	return func() {
		for r.catchUpOnce(t, c) {
		}
	}
}

// catching is one catch-up.
type catching struct {
	*ride
	// front, tenures and staleLegs are the task's, as the ride began.
	front     *run
	tenures   int
	staleLegs uint64
	asked     sample.Time
	step      stride
}

// rideWithFront needs t.mu held.
func (r *Runner) rideWithFront(t *task, c *catching) {
	c.ride = r.join(t, sample.Span{From: slices.Min(t.front.cursors), To: min(sample.Now(), t.until)})
	c.front, c.tenures, c.staleLegs = t.front, t.tenures, t.staleLegs
}

func (t *task) behind() bool {
	for i, cursor := range t.front.cursors {
		if cursor < t.channels[i].head && cursor < t.front.done+maxLead/2 {
			return true
		}
	}
	return false
}

// catchUpOnce takes one step, and reports whether to take another.
func (r *Runner) catchUpOnce(t *task, c *catching) bool {
	t.mu.Lock()
	front := t.front
	t.setFetching(!t.stopped && front != nil && r.ctx.Err() == nil && !r.stalls.has(t) && t.behind())
	if !t.fetching {
		c.leave(t)
		t.mu.Unlock()
		return false
	}
	if c.front != front || c.tenures != t.tenures || len(t.unmet) > 0 && c.staleLegs != t.staleLegs {
		c.leave(t)
		r.rideWithFront(t, c)
	}
	spans := make([]sample.Span, len(t.inputs))
	for i := range spans {
		spans[i] = sample.Span{From: front.cursors[i], To: min(t.reachOf(i), front.done+c.step.next)}
	}
	t.suspectsPushes()
	due := func() context.Context { return t.catchUpDue(front, c.asked) }
	ctx, job := sched.NewJob(due())
	waiting, endWait := context.WithCancel(ctx)
	defer endWait()
	if t.endStep = endWait; !t.isSuspect() {
		t.hurry = func() {
			job.Raise(due())
			endWait() // The next step raises the legs.
		}
	}
	derived := r.fetcherOf(front)
	t.mu.Unlock()

	got := c.fetch(waiting, derived, spans)
	wasCutShort := waiting.Err() != nil
	c.step.after(got)
	t.mu.Lock()
	t.suspectsFetched(got)
	job.Raise(due())
	isReplaced := t.front != front
	if t.mu.Unlock(); isReplaced {
		return true
	}

	stuck := false
	sched.Do(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		before := slices.Clone(front.cursors)
		if t.hurry = nil; t.front == front && t.tenures == c.tenures {
			r.takeFetched(t, spans, got)
		}
		stuck = !wasCutShort && slices.Equal(front.cursors, before) && t.front == front && t.behind()
	})
	r.sealer.poke()
	if stuck {
		chans.Sleep(r.ctx, fetchRetry/4)
	}
	return true
}

func (r *Runner) takeFetched(t *task, spans []sample.Span, got []fetched) {
	deaf := r.placed.Load().table.Deaf
	for i, one := range got {
		if one.Stretch == nil {
			continue
		}
		isEnd := one.Span.To < spans[i].To && one.isEnd
		t.noteFresh(i, one, isEnd)
		t.front.feedFetched(i, one, deaf)
		if in := &t.channels[i]; isEnd {
			in.head = max(one.Span.To, min(in.head, in.pushed)) // The rest will be pushed.
		}
	}
	t.dropMoot()
	r.advance(t)
	r.takeAllEarly(t, deaf)
}

func (r *Runner) takeAllEarly(t *task, deaf sample.Spans) {
	for i := range t.channels {
		t.takeEarly(i, deaf)
	}
	r.advance(t)
}
