package flow

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
)

// agenda is the tasks that have pushes to work through, by when they are due and then in the order in which they came.
type agenda struct {
	wake chan struct{}

	mu   sync.Mutex
	jobs []job
}

// job is a task's turn or, with none, a mark that is closed when it is reached.
type job struct {
	task    *task
	due     sample.Time
	reached chan struct{}
}

func newAgenda() *agenda { return &agenda{wake: make(chan struct{}, 1)} }

func (a *agenda) add(j job) {
	a.mu.Lock()
	a.jobs = slices.Insert(a.jobs, sort.Search(len(a.jobs), func(i int) bool { return a.jobs[i].due > j.due }), j)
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
	const perSample = sample.Time(time.Microsecond) // That is far more than one takes.
	switch {
	case t.isDue.Swap(true):
	case t.isRoused.Load():
		r.heavy.add(job{task: t, due: sample.Now() + sample.Time(t.rate*t.reach.Seconds())*perSample})
	case t.isHeavy.Load():
		r.heavy.add(job{task: t, due: sample.Now()})
	default:
		r.light.add(job{task: t})
	}
}

// runLight takes no turns from the scheduler, since its tasks are part of a live sample's own path.
func (r *Runner) runLight() {
	for r.awaitJobs(r.light) {
		r.workThrough(r.light, func() {})
	}
}

// runHeavy goes ahead of all else that takes turns.
func (r *Runner) runHeavy() {
	ctx := sched.By(r.ctx, sched.Live, time.Unix(0, 0))
	for r.awaitJobs(r.heavy) {
		if turn, err := sched.Take(ctx); err == nil {
			r.workThrough(r.heavy, turn.Yield)
			turn.Leave()
		}
	}
}

// awaitJobs reports false once the runner's context has ended.
func (r *Runner) awaitJobs(a *agenda) bool {
	select {
	case <-r.ctx.Done():
		return false
	case <-a.wake:
		return true
	}
}

func (r *Runner) workThrough(a *agenda, between func()) {
	for j, ok := a.next(); ok && r.ctx.Err() == nil; j, ok = a.next() {
		r.do(j)
		between()
	}
	r.sealer.poke()
}

func (r *Runner) do(j job) {
	if j.task == nil {
		close(j.reached)
		return
	}
	j.task.mu.Lock()
	defer j.task.mu.Unlock()
	j.task.isDue.Store(false)
	r.tend(j.task)
}

// AwaitPushes returns when the tasks have worked through all that has been pushed so far, but for a few seconds of those that are in no hurry.
// It waits only a moment, since a rule that can't keep up must not hold up what other rules need.
func (r *Runner) AwaitPushes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	for _, a := range [...]*agenda{r.light, r.heavy} {
		mark := job{reached: make(chan struct{})}
		if a == r.heavy {
			mark.due = sample.Now()
		}
		a.add(mark)
		select {
		case <-mark.reached:
		case <-ctx.Done():
		}
	}
}
