package simulation

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/sched"
)

// processor is an edge's. Computing takes no virtual time, so its work waits for turns only while it is crowded.
type processor struct {
	turns   *sched.Scheduler
	crowded atomic.Int64
	// waits is how long its readers of turbines find that they wait for it.
	waits atomic.Int64
}

func (p *processor) yield() {
	if wait := p.waits.Load(); wait > 0 {
		time.Sleep(time.Duration(wait))
	}
}

func (p *processor) scheduler() *sched.Scheduler {
	if p.turns == nil {
		p.turns = sched.New(1, func() int {
			if p.crowded.Load() > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			return 10 * int(p.crowded.Load())
		})
	}
	return p.turns
}

// crowd leaves the lower classes only their least shares, and has other work use those up in turns of some length.
func (p *processor) crowd(ctx context.Context, turn time.Duration) (undo func()) {
	ctx, stop := context.WithCancel(sched.With(ctx, p.scheduler()))
	p.crowded.Add(1)
	for class := sched.Past; class < sched.Classes; class++ {
		go func() {
			for ctx.Err() == nil {
				sched.Do(sched.As(ctx, class), func() { time.Sleep(turn) })
			}
		}()
	}
	return func() {
		stop()
		p.crowded.Add(-1)
	}
}
