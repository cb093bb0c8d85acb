package flow

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
)

// securePatience bounds one try. The next second brings another.
const securePatience = 10 * time.Second

// securing is how much of a task's input is known to be on two disks.
type securing struct {
	sources   []sourceOf // One for each of the task's raw groups.
	processes []process  // Theirs, each once. It is replaced, and never changed.
	tenures   int        // Rises when any of them changes.
	// secured is the time up to which the front's input is. securings counts the times that the task
	// has asked, and answered is the highest of those that has been answered.
	secured             sample.Time
	securings, answered int
	// reread is the late spans that reviews have read, and that no answer to a question after rereadAt has covered.
	reread   sample.Spans
	rereadAt int
}

// sourceOf is where an input's source stage runs.
type sourceOf struct {
	edge   string
	tenure route.Tenure
}

// setSources reports whether any source stage that the task has read from has been replaced.
func (t *task) setSources(table *route.Table) (replaced bool) {
	first := t.sources == nil
	if first {
		t.sources = make([]sourceOf, len(t.raw))
	}
	for i, g := range t.raw {
		lane := table.LaneOf(g)
		now := sourceOf{lane.Primary, lane.Tenure}
		replaced = replaced || !first && t.sources[i] != now
		t.sources[i] = now
	}
	if replaced {
		t.tenures++
	}
	if first || replaced {
		t.processes = nil
		for _, s := range t.sources {
			if p := (process{s.edge, s.tenure.Boot}); !slices.Contains(t.processes, p) {
				t.processes = append(t.processes, p)
			}
		}
	}
	return replaced
}

// runSecuring asks the source stages' edges to vouch for what tasks have read: at once for a task
// that has raised an alert, and every second for all.
func (r *Runner) runSecuring() {
	// On the half second, the answers are in by the time that waivers are made.
	timer := time.NewTimer(untilPast(time.Second / 2))
	defer timer.Stop()
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.unsecured.wake:
			r.secure(r.unsecured.take(), nil, true)
		case <-timer.C:
			listed, _, _ := r.roster.call()
			r.secure(listed, r.asleep.Load(), false)
			timer.Reset(untilPast(time.Second / 2))
		}
	}
}

// untilPast returns how long it is until the clock is next that far past a second.
func untilPast(d time.Duration) time.Duration {
	return (chans.UntilNext(time.Second)+d-1)%time.Second + 1
}

// question is one task's wait for the answers of its sources' edges. With no task, it is that of all that the roster doesn't list.
type question struct {
	task            *task
	through         sample.Time
	tenures, number int
	left            atomic.Int32
}

// process is one run of an edge.
type process struct {
	edge string
	boot uint64
}

// asking is all that one edge is asked.
type asking struct {
	process
	turbines  []int
	anyOfThem bool
	questions []*question
}

func (r *Runner) secure(tasks []*task, asleep *sleepers, hurry bool) {
	var askings []*asking
	put := func(q *question, processes []process) {
		for _, p := range processes {
			i := slices.IndexFunc(askings, func(a *asking) bool { return a.process == p })
			if i < 0 {
				i, askings = len(askings), append(askings, &asking{process: p})
			}
			q.left.Add(1)
			askings[i].add(q, hurry)
		}
	}
	for _, t := range tasks {
		put(t.ask())
	}
	if asleep != nil {
		put(&question{through: asleep.through, number: asleep.round}, asleep.processes)
	}
	for _, a := range askings {
		r.work.Go(func() { r.awaitAnswer(a, hurry) })
	}
}

// ask begins a question, and lists who must answer it.
func (t *task) ask() (q *question, processes []process) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped || t.front == nil {
		return nil, nil
	}
	t.followSleep()
	t.securings++
	return &question{task: t, through: t.front.done, tenures: t.tenures, number: t.securings}, t.processes
}

func (a *asking) add(q *question, hurry bool) {
	a.questions = append(a.questions, q)
	a.anyOfThem = a.anyOfThem || !hurry || q.task.slot.Turbine == 0 || q.task.condition().UsesStations()
	if !a.anyOfThem && !slices.Contains(a.turbines, q.task.slot.Turbine) {
		a.turbines = append(a.turbines, q.task.slot.Turbine)
	}
}

func (r *Runner) awaitAnswer(a *asking, hurry bool) {
	ctx, cancel := context.WithTimeout(r.ctx, securePatience)
	defer cancel()
	if a.anyOfThem {
		a.turbines = nil
	}
	lateAt, err := r.farm.Secure(ctx, a.edge, a.boot, a.turbines, hurry)
	if err != nil {
		return
	}
	// A fetch may have brought late samples that the tasks don't yet know to be late.
	for pause := time.Millisecond; r.seen.Load() < lateAt; pause = min(2*pause, fetchRetry) {
		if !chans.Sleep(ctx, pause) {
			return
		}
	}
	var waiting []*task
	for _, q := range a.questions {
		switch {
		case q.left.Add(-1) > 0:
		case q.task == nil:
			r.roster.answer(q.number, q.through)
		case q.task.answer(q):
			waiting = append(waiting, q.task)
		}
	}
	r.stirred.add(waiting...)
}

// answer notes that a question's input is secure, and reports whether any alert may wait for that.
func (t *task) answer(q *question) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tenures != q.tenures || t.front == nil {
		return false
	}
	t.secured = max(t.secured, min(q.through, t.front.done))
	t.answered = max(t.answered, q.number)
	if q.number > t.rereadAt {
		t.reread = nil
	}
	return len(t.front.changed) > 0
}
