// Package task runs the rules that are placed on one edge, and takes what they find
// to the ledger.
//
// A task keeps nothing that it can't rebuild. Wherever it is started, after a failover
// or an edit, it replays its input from before its last committed waiver, takes its
// episodes from the ledger, and finds the same alerts with the same ids.
package task

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/pubsub"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// slot names the tasks of one watch on one turbine, or at zero on the whole farm.
type slot struct{ watch, turbine int }

// Runner is safe for concurrent use.
type Runner struct {
	ctx      context.Context
	node     *pubsub.Node
	proposer *Proposer
	// Each bounds some fetches under way. Short ones have their own, so that a rule with
	// little to replay is not kept waiting by the others.
	short, long chan struct{}
	work        sync.WaitGroup

	mu     sync.Mutex
	member state.Member
	slots  map[slot][]*task
	inputs map[history.Shard][]*input // The subscription index.
	stalls []stall

	finishing finishing
	announced announced
}

// stall is a fault that a test has injected.
type stall struct {
	rule, turbine int // Zero for any.
	until         time.Time
}

// NewRunner returns a runner with no tasks, which works until ctx ends.
func NewRunner(ctx context.Context, node *pubsub.Node, proposer *Proposer) *Runner {
	return &Runner{
		ctx: ctx, node: node, proposer: proposer, short: make(chan struct{}, 8), long: make(chan struct{}, 8),
		slots: map[slot][]*task{}, announced: announced{},
	}
}

// Wait returns once the runner has stopped. Nothing may be pushed to it meanwhile.
func (r *Runner) Wait() { r.work.Wait() }

// Place starts and stops tasks to match a routing, which was made from s.
func (r *Runner) Place(s *state.State, routing *pubsub.Routing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old, fenced := r.slots, r.member != routing.Member
	if fenced {
		r.member = routing.Member
		r.proposer.fence(r.member)
		r.stopFinished(true)
	}
	r.proposer.noteClears(s.Clears)
	r.slots, r.inputs = map[slot][]*task{}, map[history.Shard][]*input{}
	for _, w := range s.WatchList() {
		rule, cat := s.RuleOf(w.ID)
		var partitions []stage.Partition
		for turbine := range w.Waivers {
			if r.member.Role != state.Live || routing.Owner(rule.ID, turbine) != r.node.Self || !s.MayStart(w, turbine) {
				continue
			}
			key := slot{w.ID, turbine}
			if tasks := old[key]; len(tasks) > 0 && !fenced {
				delete(old, key)
				if tasks[0].byHand == s.Lines[w.Line].ByHand[turbine] {
					r.slots[key] = tasks
					continue
				}
				r.keepToSeal(tasks)
			}
			if partitions == nil {
				partitions = stage.Partitions(&rule.Plan.Condition, cat, s.Farm)
			}
			for _, p := range partitions {
				if p.Turbine == turbine {
					r.slots[key] = append(r.slots[key], newTask(s, w, p, routing.Layout, r.finishing))
				}
			}
		}
	}
	for t := range allTasks(old) {
		t.stopped = true
	}
	r.stopFinished(false)
	for _, t := range r.finishing {
		r.subscribe(t)
	}
	for t := range allTasks(r.slots) {
		t.until = s.Watches[t.watch].Span.To
		r.subscribe(t)
		if t.done >= t.until && !t.handedOver {
			r.handOver(t)
		}
	}
}

func (r *Runner) subscribe(t *task) {
	for _, in := range t.inputs {
		r.inputs[in.shard] = append(r.inputs[in.shard], in)
	}
}

func allTasks(slots map[slot][]*task) func(func(*task) bool) {
	return func(yield func(*task) bool) {
		for _, tasks := range slots {
			for _, t := range tasks {
				if !yield(t) {
					return
				}
			}
		}
	}
}

// Push implements pubsub.Subscriber.
func (r *Runner) Push(p pubsub.Push) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, in := range r.inputs[p.Shard] {
		in.note(&p)
		if t := in.task; !r.stalled(t) {
			in.take(&p)
			r.advance(t)
			if !t.fetching && in.behind() {
				t.fetching = true
				r.work.Go(func() { r.catchUp(t) })
			}
		}
	}
}

// Marker implements pubsub.Subscriber.
func (r *Runner) Marker(m pubsub.Marker) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, in := range r.inputs[m.Shard] {
		t := in.task
		for _, mark := range m.Marks {
			if s := t.sealing[mark.Alert]; s != nil {
				s.See(m.Shard, mark)
			}
		}
		if !r.stalled(t) {
			r.proposer.addSeals(t.seal())
		}
	}
}

// advance runs a task as far as all its inputs have come.
func (r *Runner) advance(t *task) {
	events, moved := t.advance()
	if !moved {
		return
	}
	if t.replaced {
		r.proposer.addSeals(t.seal())
		return
	}
	for i := range events {
		r.announced.reconcile(t, &events[i])
	}
	if len(events) > 0 {
		r.proposer.addEvents(events)
	}
	r.proposer.addSeals(t.seal())
	if t.done >= t.until && !t.handedOver {
		r.handOver(t)
	}
}

// handOver sends a replaced watch's last waiver at once: the next version waits for it.
func (r *Runner) handOver(t *task) {
	t.handedOver = true
	r.proposer.addWaivers([]state.Waiver{waiver(r.slots[slot{t.watch, t.partition.Turbine}])})
}

// Waive proposes every task's progress.
func (r *Runner) Waive() {
	r.mu.Lock()
	defer r.mu.Unlock()
	waivers := make([]state.Waiver, 0, len(r.slots))
	for _, tasks := range r.slots {
		waivers = append(waivers, waiver(tasks))
	}
	r.proposer.addWaivers(waivers)
}

func waiver(tasks []*task) state.Waiver {
	slowest := tasks[0]
	for _, t := range tasks {
		if t.done < slowest.done {
			slowest = t
		}
	}
	return state.Waiver{
		Watch: slowest.watch, Turbine: slowest.partition.Turbine,
		Through: max(slowest.done, slowest.since), Silent: slowest.waitsForSource(),
	}
}

// Stall keeps a rule's tasks from taking any input for a while.
func (r *Runner) Stall(rule, turbine int, d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stalls = slices.DeleteFunc(r.stalls, func(s stall) bool { return time.Now().After(s.until) })
	r.stalls = append(r.stalls, stall{rule, turbine, time.Now().Add(d)})
}

func (r *Runner) stalled(t *task) bool {
	for _, s := range r.stalls {
		if (s.rule == 0 || s.rule == t.rule.ID) && (s.turbine == 0 || s.turbine == t.partition.Turbine) && time.Now().Before(s.until) {
			return true
		}
	}
	return false
}

// Coverage returns what this edge's share of each rule watches. The turbines that it
// does watch are listed in Blind too, under an empty reason.
func (r *Runner) Coverage() []records.RuleStatus {
	r.mu.Lock()
	defer r.mu.Unlock()
	byRule, now := map[int]*records.RuleStatus{}, sample.Now()
	for _, tasks := range r.slots {
		if tasks[0].until != sample.Forever {
			continue
		}
		rule := tasks[0].rule
		if byRule[rule.ID] == nil {
			byRule[rule.ID] = &records.RuleStatus{Rule: rule.ID, Version: rule.Version, Blind: map[string][]int{}}
		}
		status, reasons := byRule[rule.ID], map[int]string{}
		for _, t := range tasks {
			t.coverage(now, reasons)
		}
		for turbine, reason := range reasons {
			status.Blind[reason] = append(status.Blind[reason], turbine)
		}
	}
	var out []records.RuleStatus
	for _, id := range slices.Sorted(maps.Keys(byRule)) {
		out = append(out, *byRule[id])
	}
	return out
}

// ErrNoTask says that this edge doesn't run that rule for that turbine.
var ErrNoTask = errors.New("the rule is not running for that turbine")

// Probe returns the current value at each step of a rule on a turbine.
func (r *Runner) Probe(rule, turbine int) ([]records.Probe, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var probes []records.Probe
	found := false
	for t := range allTasks(r.slots) {
		if t.rule.ID == rule && t.until == sample.Forever && (t.partition.Turbine == 0 || t.partition.Turbine == turbine) {
			probes, found = append(probes, t.stages.Probe(turbine)...), true
		}
	}
	if !found {
		return nil, fmt.Errorf("rule %d, turbine %d: %w", rule, turbine, ErrNoTask)
	}
	return probes, nil
}
