package flow

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

// agenda is the tasks that have pushes to work through, by rank and then in the order in which they came.
type agenda struct {
	wake chan struct{}

	mu   sync.Mutex
	jobs []job
}

// job is a task's turn or, with none, a mark that is closed when it is reached.
type job struct {
	task    *task
	rank    float64
	reached chan struct{}
}

func newAgenda() *agenda { return &agenda{wake: make(chan struct{}, 1)} }

func (a *agenda) add(j job) {
	a.mu.Lock()
	a.jobs = slices.Insert(a.jobs, sort.Search(len(a.jobs), func(i int) bool { return a.jobs[i].rank > j.rank }), j)
	a.mu.Unlock()
	chans.Signal(a.wake)
}

func (a *agenda) next() (j job, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.jobs) == 0 {
		return job{}, false
	}
	j, a.jobs[0], a.jobs = a.jobs[0], job{}, a.jobs[1:]
	if len(a.jobs) > 0 {
		chans.Signal(a.wake)
	}
	return j, true
}

// schedule gives a task a turn, unless it is waiting for one. Of those that must fill their windows, the cheapest go first.
func (r *Runner) schedule(t *task) {
	switch {
	case t.isDue.Swap(true):
	case t.isRoused.Load():
		r.roused.add(job{task: t, rank: t.rate * t.reach.Seconds()})
	case t.isHeavy.Load():
		r.heavy.add(job{task: t})
	default:
		r.light.add(job{task: t})
	}
}

func (r *Runner) runAgenda(a *agenda) {
	for r.ctx.Err() == nil {
		switch j, ok := a.next(); {
		case !ok:
			r.sealer.poke()
			select {
			case <-r.ctx.Done():
			case <-a.wake:
			}
		case j.task == nil:
			close(j.reached)
		default:
			j.task.mu.Lock()
			j.task.isDue.Store(false)
			r.tend(j.task)
			j.task.mu.Unlock()
		}
	}
}

// AwaitPushes returns when the tasks have worked through all that has been pushed so far, but for a few seconds of those that are in no hurry.
// It waits only a moment, since a rule that can't keep up must not hold up what other rules need.
func (r *Runner) AwaitPushes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	for _, a := range [...]*agenda{r.light, r.heavy} {
		reached := make(chan struct{})
		a.add(job{reached: reached})
		select {
		case <-reached:
		case <-ctx.Done():
		}
	}
}
