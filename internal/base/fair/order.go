package fair

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
)

// Share is one member's way into a queue of processors.
type Share struct {
	Queue *Queue
	Claim Claim
	// Ahead, if set, bounds the results that InOrder has in memory.
	Ahead int
}

// Alone returns a share of some processors that nobody else has a claim on.
func Alone(processors int) Share {
	return Share{Queue: NewQueue(Limits{Size: int64(processors), Waiting: mostAhead})}
}

// Do runs f in one turn.
func (s Share) Do(ctx context.Context, f func() error) error { return s.Queue.Do(ctx, s.Claim, f) }

// mostAhead bounds the results that one InOrder has in memory.
const mostAhead = 16

// InOrder works on a few inputs at a time, each in a turn, and yields the results in order.
// No turn is held while a result waits. All the work has ended when the loop has.
func InOrder[In, Out any](ctx context.Context, s Share, inputs iter.Seq[In], work func(In) (Out, error)) iter.Seq2[Out, error] {
	type result struct {
		value Out
		err   error
		done  chan struct{}
	}
	return func(yield func(Out, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var ahead []*result
		yieldOldest := func() bool {
			r := ahead[0]
			ahead = slices.Delete(ahead, 0, 1)
			<-r.done
			return yield(r.value, r.err)
		}
		for input := range inputs {
			r := &result{done: make(chan struct{})}
			ahead = append(ahead, r)
			running.Go(func() {
				defer close(r.done)
				r.err = s.Do(ctx, func() (err error) {
					r.value, err = work(input)
					return err
				})
			})
			full := len(ahead) >= min(mostAhead, 2*int(s.Queue.Size()), cmp.Or(s.Ahead, mostAhead))
			if full && !yieldOldest() {
				return
			}
		}
		for len(ahead) > 0 && yieldOldest() {
		}
	}
}
