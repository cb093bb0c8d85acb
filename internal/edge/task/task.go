package task

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/pubsub"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// maxLead bounds a task's queues: an input is taken only this far beyond the slowest.
const maxLead = 25 * sample.Second

// task is one partition of one watch. The runner's mutex guards it.
type task struct {
	farm, watch int
	rule        *records.Rule
	catalog     *catalog.Catalog
	partition   stage.Partition
	dataFrom    sample.Time
	since       sample.Time // The waiver that it started from.
	until       sample.Time // The end of its watch.
	byHand      int

	stages  *stage.Task
	clocked bool
	inputs  []*input
	done    sample.Time // It has consumed all input up to here.
	kept    sample.Time // It has the outputs for any window that starts here or later.
	found   []stage.Event
	resumed []stage.Episode          // As the ledger had them at its start.
	latest  map[plan.Key]sample.Time // The time of each key's last event.
	skips   map[sample.Group]*skipped
	sealing map[records.AlertID]*sealing

	fetching, stopped, handedOver bool
	replaced                      bool // See finishing.
}

// input is the channel from one shard.
type input struct {
	task   *task
	shard  history.Shard
	kinds  []sample.KindID
	cursor sample.Time // All up to here has been fed, or skipped.
	head   sample.Time // How far the primary last said that the task could go.
	silent bool
	late   sample.Span   // The source was sending then, but had not got that far.
	early  []pubsub.Push // The latest pushes, if they start beyond the cursor.

	recovery recovery
}

type skipped struct{ silent, lost sample.Spans }

func newTask(s *state.State, w *state.Watch, p stage.Partition, layout history.Layout, others finishing) *task {
	rule, cat := s.RuleOf(w.ID)
	condition := &rule.Plan.Condition
	t := &task{
		farm: s.Farm, watch: w.ID, rule: rule, catalog: cat, partition: p, dataFrom: w.DataFrom,
		since: w.Waivers[p.Turbine].Through, byHand: s.Lines[w.Line].ByHand[p.Turbine],
		skips: map[sample.Group]*skipped{}, sealing: map[records.AlertID]*sealing{}, latest: map[plan.Key]sample.Time{},
	}
	earliest := t.since
	for id := range s.Unsealed {
		if alert := s.Alerts[id]; alert.Watch == w.ID && t.judges(alert.Key) && !others.seals(id) {
			earliest = min(earliest, alert.Time)
		}
	}

	var episodes []stage.Episode
	for key, e := range s.Lines[w.Line].Episodes {
		if t.judges(key) {
			t.latest[key] = e.Time
			episodes = append(episodes, stage.Episode{
				Key: key, Severity: e.Severity, Unchecked: e.Unchecked, Time: e.Time, Missing: stage.Members(e.Missing), Ends: e.Ends,
			})
		}
	}

	reach := state.Reach(condition)
	if len(condition.Steps) == 0 && !slices.ContainsFunc(episodes, func(e stage.Episode) bool { return e.Severity != 0 }) {
		reach = condition.CalmWarmUp() // It has no outputs to record either.
	}
	t.done = max(w.DataFrom, earliest-reach)
	t.stages = stage.New(condition, cat, s.Farm, p, t.done)
	t.stages.InForceAt(w.InForce())
	t.kept = plan.Window(earliest).From
	t.stages.Keep(t.kept)
	t.clocked = t.stages.Clocked()
	t.stages.Resume(t.since, episodes)
	t.resumed = episodes

	for _, g := range t.stages.Inputs() {
		shard := layout.Shard(g)
		i := slices.IndexFunc(t.inputs, func(in *input) bool { return in.shard == shard })
		if i < 0 {
			i, t.inputs = len(t.inputs), append(t.inputs, &input{task: t, shard: shard, cursor: t.done})
		}
		t.inputs[i].kinds = append(t.inputs[i].kinds, g.Kind)
	}
	return t
}

func (t *task) judges(key plan.Key) bool {
	return (t.partition.Turbine == 0 || t.partition.Turbine == key.Turbine) &&
		stage.PartitionOf(&t.rule.Plan.Condition, t.catalog, key) == t.partition
}

// note learns how far the input could go.
func (in *input) note(p *pubsub.Push) {
	in.head, in.silent = p.Through, p.Silent()
	if p.Behind != 0 {
		in.late = sample.Span{From: p.Through, To: p.Behind}
	}
	if in.task.clocked {
		in.head = p.Span.To
	}
}

// take feeds a push that carries on from the cursor, if there is room for it. Otherwise
// it keeps the latest few. Without them, a task whose fetches take longer than the time
// between two batches would never be in time for a push again.
func (in *input) take(p *pubsub.Push) {
	const keep = 50
	if p.Silent() || !p.Has(in.kinds) {
		in.early = nil
		in.takeSilence(p)
		return
	}
	if in.task.clocked && p.Span.From < in.cursor {
		in.takeLate(p)
	}
	if n := len(in.early); n > 0 && in.early[n-1].Span.To != p.Span.From {
		in.early = nil
	} else if n == keep {
		in.early = slices.Delete(in.early, 0, 1)
	}
	in.early = append(in.early, *p)
	in.takeEarly()
}

// takeLate tells the stages of the samples that the task has gone on without.
func (in *input) takeLate(p *pubsub.Push) {
	t := in.task
	for r := range sample.Runs(p.Runs) {
		skips := t.skips[sample.Group{Turbine: in.shard.Turbine, Kind: r.Kind}]
		if skips == nil {
			continue
		}
		for _, span := range skips.silent.Clip(p.Span) {
			if late := r.Clip(span); late.Count > 0 {
				t.stages.HeardLate(in.shard.Turbine, &late)
			}
		}
	}
}

func (in *input) takeEarly() {
	taken := 0
	for _, p := range in.early {
		if p.Span.From > in.cursor || in.cursor > in.task.done+maxLead {
			break
		}
		if taken++; p.Span.To > in.cursor {
			in.feed(p.Runs, sample.Span{From: in.cursor, To: p.Span.To})
			in.cursor = p.Span.To
		}
	}
	in.early = slices.Delete(in.early, 0, taken)
}

func (in *input) takeSilence(p *pubsub.Push) {
	// Data before the silence must be fetched first.
	if !p.Silent() || max(p.Span.From, p.Through) > in.cursor || in.head <= in.cursor || in.cursor > in.task.done+maxLead {
		return
	}
	for _, kind := range in.kinds {
		in.skip(kind, sample.Span{From: in.cursor, To: in.head}, false)
	}
	in.cursor = in.head
}

func (in *input) feed(runs []byte, span sample.Span) {
	for r := range sample.Runs(runs) {
		if !slices.Contains(in.kinds, r.Kind) {
			continue
		}
		if r.Start <= span.From || r.End() > span.To {
			*r = r.Clip(span)
		}
		if r.Count > 0 {
			in.task.stages.Feed(in.shard.Turbine, r)
		}
	}
}

func (in *input) skip(kind sample.KindID, span sample.Span, lost bool) {
	if late := span.Clip(in.late); !lost && !late.Empty() {
		for _, rest := range (sample.Spans{late}).Holes(span) {
			in.skip(kind, rest, false)
		}
		span, lost = late, true
	}
	t, g := in.task, sample.Group{Turbine: in.shard.Turbine, Kind: kind}
	t.stages.Skip(records.Skip{Group: g, Span: span, Lost: lost})
	s := t.skips[g]
	if s == nil {
		s = &skipped{}
		t.skips[g] = s
	}
	if lost {
		s.lost = s.lost.Add(span)
		// An earlier task saw an episode change in what is now lost, so the values from
		// before it are no guide until they go stale or new ones come.
		until := span.To
		if s.lost[len(s.lost)-1].Len() < plan.Stale {
			until += plan.Tick
		}
		for i := range t.resumed {
			e := &t.resumed[i]
			if e.Time < span.From || e.Key.Turbine != 0 && e.Key.Turbine != g.Turbine {
				continue
			}
			if e.Severity != 0 && e.Time <= span.To+t.rule.Plan.LookBack() {
				t.stages.Sustain(e.Key, max(e.Time, span.To))
			}
			if e.Time <= span.To {
				e.Time = span.To
				t.stages.Defer(e.Key, until)
			}
		}
	} else {
		s.silent = s.silent.Add(span)
	}
}

// behind reports whether the input has more to give that no push will bring.
func (in *input) behind() bool { return in.cursor < in.head && in.cursor <= in.task.done+maxLead }

// advance runs the stages as far as all inputs have come, and returns what they found.
func (t *task) advance() (events []pending, moved bool) {
	to := sample.Forever
	for _, in := range t.inputs {
		to = min(to, in.cursor)
	}
	if to <= t.done {
		return nil, false
	}
	t.found, t.done = t.stages.Advance(to, t.found[:0]), to
	for _, e := range t.found {
		if e.Time > t.until {
			break
		}
		// Finer times would be a third of a storm's bytes on the link.
		found := sample.Now() / sample.Millisecond * sample.Millisecond
		event := pending{Event: state.Event{
			Watch: t.watch, Key: e.Key, Time: e.Time, Value: e.Value, Found: found,
			Clear: e.Type == stage.Cleared, Unchecked: e.Type == stage.Unchecked, Missing: []byte(e.Missing),
		}}
		if e.Type == stage.Raised {
			event.Raise, event.Skips = e.Severity, t.skipped(e.Key, plan.Window(e.Time), e.Time)
			event.Again = e.Again
			if alert := state.AlertOf(t.farm, t.rule, t.dataFrom, &event.Event); !t.rule.Trial {
				event.Alert = &alert
			}
		}
		events = append(events, event)
	}
	return events, true
}

func (t *task) waitsForSource() bool {
	return slices.ContainsFunc(t.inputs, func(in *input) bool { return in.cursor == t.done && in.silent && in.head <= in.cursor })
}

// coverage notes, for each of the task's turbines, why it isn't watched. A turbine that
// any task watches has an empty reason.
func (t *task) coverage(now sample.Time, reasons map[int]string) {
	const behindAfter = 30 * sample.Second
	stuck := ""
	switch {
	case !t.clocked && t.waitsForSource(): // On the clock, the stages know which turbines are silent.
		stuck = "the turbine is sending no data"
	case now-t.done > behindAfter:
		stuck = "the rule is more than 30 s behind its data"
	}
	note := func(reason string, turbines []int) {
		if stuck != "" {
			reason = stuck
		}
		for _, turbine := range turbines {
			if _, known := reasons[turbine]; !known || reason == "" {
				reasons[turbine] = reason
			}
		}
	}
	watched, blind := t.stages.Coverage()
	note("", watched)
	for reason, turbines := range blind {
		note(reason, turbines)
	}
}
