package flow

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	fetchRetry = 100 * time.Millisecond
	// stepSamples is about how much a run takes at once, which bounds how long it keeps its task.
	stepSamples = 250_000
	// A step of more samples than largeStep takes a turn. Otherwise all of a failed edge's tasks would
	// read and work through theirs at once, and live samples would wait for a processor behind them all.
	largeStep = stepSamples / 5
	// Work waits for patience times as long as the span that it has to read. With less, long
	// reviews that have waited a while hold up a gateway's backlog of two minutes.
	patience = 4
)

// stride is how far a replay goes at once. It grows while there is nothing to read, so a long silence takes few steps.
type stride struct {
	usual, next sample.Time
	isFirst     bool
}

func strideOf(rate float64) stride {
	usual := sample.Time(min(max(stepSamples/max(rate, 1), 1), 600) * float64(sample.Second))
	return stride{usual, usual, true}
}

func (s *stride) after(fetched []*series.Stretch) {
	if slices.ContainsFunc(fetched, func(stretch *series.Stretch) bool { return stretch != nil && len(stretch.Runs) > 0 }) {
		s.next = s.usual
		return
	}
	s.next = min(2*s.next, 8*s.usual)
}

// rank is a run's place in the queues for work on the past. Those with least left to read before some time go first,
// so a limit doesn't wait for an hour's mean. A long one is overtaken only for a while.
func (r *run) rank(target sample.Time) int64 {
	// A rule across turbines has many inputs, and stands for as many tasks.
	const mostInputs = 4
	const longest = 30 * sample.Minute
	left := max(0, target-r.done) * sample.Time(min(len(r.inputs), mostInputs))
	return int64(sample.Now() + patience*min(left, longest/patience))
}

// fetch gets a span of each of some inputs. A stretch is nil if its span is empty, or it could not be had.
// room bounds the calls that are under way. No more are begun once ctx has ended.
func (r *Runner) fetch(ctx context.Context, get fetcher, room *turns.Ranked, rank int64, spans []sample.Span) []*series.Stretch {
	fetched := make([]*series.Stretch, len(spans))
	seen := r.seen.Load()
	var calls sync.WaitGroup
	for i := range spans {
		if spans[i].Empty() {
			continue
		}
		if !room.Take(ctx, rank) {
			break
		}
		calls.Go(func() {
			defer room.Leave()
			if stretch, err := get(turns.Hurried(r.ctx, turns.IsHurried(ctx)), i, spans[i], seen); err == nil {
				fetched[i] = &stretch
			}
		})
	}
	calls.Wait()
	return fetched
}

// catchUp has a task fetch what no push will bring, unless it is doing so. The caller holds t.mu.
func (r *Runner) catchUp(t *task) {
	if t.fetching || t.stopped || t.front == nil || t.rest != nil || !t.behind() {
		return
	}
	t.fetching = true
	work := func() {
		step := strideOf(t.rate)
		for r.catchUpOnce(t, &step) {
		}
	}
	if r.putsOffCatchUp(t) {
		r.goOnThePast(func() { r.catchUpAtLeisure(t, work) })
	} else {
		r.goOnThePast(work)
	}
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
func (r *Runner) catchUpOnce(t *task, step *stride) bool {
	t.mu.Lock()
	front := t.front
	t.askAgain = nil
	t.fetching = !t.stopped && front != nil && r.ctx.Err() == nil && !r.stalls.has(t) && t.behind()
	if !t.fetching {
		t.mu.Unlock()
		return false
	}
	spans := make([]sample.Span, len(t.inputs))
	for i := range spans {
		spans[i] = sample.Span{From: front.cursors[i], To: min(t.channels[i].head, front.done+step.next)}
	}
	t.suspectsPushes()
	tenures, get, rank := t.tenures, r.fetcherOf(front), front.rank(min(sample.Now(), t.until))-t.headStart()
	ctx, cancel := context.WithCancel(turns.Hurried(t.ctx, t.headStart() > 0))
	defer cancel()
	if t.headStart() == 0 {
		t.askAgain = cancel
	}
	// An edit of many rules begins many tasks that read the same past. What is left of a step is then fetched alone.
	isShared := step.isFirst && front.done < front.since && t.inForce > sample.Now()-farBehind
	if step.isFirst = false; isShared {
		get = r.reviewFetcher(front)
	}
	t.mu.Unlock()

	isLarge := t.samplesIn(spans) > largeStep
	if isLarge && !r.largeSteps.Take(ctx, rank) {
		return true // The task has stopped or become urgent, as the next step finds.
	}
	fetched := r.fetch(ctx, get, r.fetches, rank, spans)
	step.after(fetched)

	t.mu.Lock()
	before := front.done
	if t.front == front && t.tenures == tenures {
		r.takeFetched(t, spans, fetched, isShared)
	}
	stuck := front.done == before && t.front == front && t.behind()
	t.mu.Unlock()
	if isLarge {
		r.largeSteps.Leave()
	}
	r.sealer.poke()
	if stuck {
		chans.Sleep(r.ctx, fetchRetry/4)
	}
	return true
}

// samplesIn returns about how many samples a span of each input comes to.
func (s *spec) samplesIn(spans []sample.Span) (samples float64) {
	for _, span := range spans {
		samples += max(0, span.To-span.From).Seconds() * s.rate / float64(len(spans))
	}
	return samples
}

func (r *Runner) takeFetched(t *task, spans []sample.Span, fetched []*series.Stretch, isShared bool) {
	deaf := r.placed.Load().table.Deaf
	for i, stretch := range fetched {
		if stretch == nil {
			continue
		}
		t.front.feedFetched(i, stretch, deaf)
		if in := &t.channels[i]; stretch.Span.To < spans[i].To && !isShared {
			in.head = max(stretch.Span.To, min(in.head, in.pushed)) // The rest will be pushed.
		}
	}
	r.advance(t)
	r.takeAllEarly(t, deaf)
}

func (r *Runner) takeAllEarly(t *task, deaf sample.Spans) {
	for i := range t.channels {
		t.takeEarly(i, deaf)
	}
	r.advance(t)
}
