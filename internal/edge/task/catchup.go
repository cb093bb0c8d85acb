package task

import (
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/pubsub"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	fetchRetry = 100 * time.Millisecond
	shortFetch = 10 * sample.Second
)

// catchUp fetches what a task has missed, a step at a time, until pushes carry on
// from its cursors.
func (r *Runner) catchUp(t *task) {
	for step := sample.Time(0); ; {
		r.mu.Lock()
		spans := map[*input]sample.Span{}
		if !t.stopped && !r.stalled(t) && r.ctx.Err() == nil {
			step = max(step, t.step(r.node.Routing()))
			for _, in := range t.inputs {
				if span := (sample.Span{From: in.cursor, To: min(in.head, t.done+step)}); !span.Empty() {
					spans[in] = span
				}
			}
		}
		if len(spans) == 0 {
			t.fetching = false
			r.mu.Unlock()
			return
		}
		r.mu.Unlock()

		switch moved, data := r.fetch(t, spans); {
		case !moved:
			time.Sleep(fetchRetry)
		case data:
			step = 0
		default:
			step = min(2*step, sample.Hour) // A long silence is crossed in few steps.
		}
	}
}

// step is how much of its input a task takes at once.
func (t *task) step(routing *pubsub.Routing) sample.Time {
	const samples = 1_000_000
	var rate float64
	for _, in := range t.inputs {
		rate += routing.Rate(in.shard.Turbine, in.kinds...)
	}
	return sample.Time(min(max(samples/rate, 1), 600) * float64(sample.Second))
}

func (r *Runner) fetch(t *task, spans map[*input]sample.Span) (moved, data bool) {
	var work sync.WaitGroup
	for in, span := range spans {
		fetches := r.long
		if span.Len() <= shortFetch {
			fetches = r.short
		}
		fetches <- struct{}{}
		work.Go(func() {
			got, err := r.node.Gather(r.ctx, in.shard, in.kinds, span)
			<-fetches
			r.mu.Lock()
			defer r.mu.Unlock()
			if err != nil || t.stopped {
				return
			}
			in.takeGathered(r.node, got, span)
			in.takeEarly()
			r.advance(t)
			moved = moved || in.cursor > span.From
			for _, found := range got.Found {
				data = data || len(found.Extracts) > 0
			}
		})
	}
	work.Wait()
	return moved, data
}

func (in *input) takeGathered(node *pubsub.Node, got *pubsub.Gathered, span sample.Span) {
	span.From = in.cursor // A push may have moved it meanwhile.
	// The head may be that of a primary that has since died. What its successor hasn't
	// been sent yet is on its way, and must not be skipped.
	if in.silent {
		span.To = min(span.To, in.head)
	} else {
		for k := range in.kinds {
			for _, hole := range got.Found[k].Covered().Holes(span) {
				if sent := max(got.Facts.Through, got.Facts.Heard); hole.To > sent {
					span.To = min(span.To, max(hole.From, sent))
				}
			}
		}
	}
	if span.To = in.awaited(node, got, span); span.Empty() {
		return
	}
	var late sample.Spans // The task's first run went on without these.
	if in.task.clocked {
		late = got.Facts.Skipped.Clip(span)
	}
	for k, kind := range in.kinds {
		for _, s := range late {
			in.skip(kind, s, false)
		}
		for _, gap := range got.Gaps(k) {
			for _, s := range late.Holes(gap.Span.Clip(span)) {
				in.skip(kind, s, gap.Reason != records.SourceSilent)
			}
		}
		for _, e := range got.Found[k].Extracts {
			in.feed(e.Runs, span)
		}
	}
	in.cursor = span.To
}
