package task

import (
	"maps"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// keepLimit bounds the outputs that a task keeps for a marker that never comes.
const keepLimit = state.HorizonLimit + 5*sample.Minute

// sealing is one of a task's alerts whose stages are not all sealed.
type sealing struct {
	*cut.Sealing[history.Shard]
	key    plan.Key
	window sample.Span
	// rebuilt says that the task had let go of some of the window's outputs when the ledger
	// committed the alert, which another edge had shown.
	rebuilt bool
}

// Follow matches each task's unsealed alerts, and the outputs that it keeps, to the ledger.
func (r *Runner) Follow(s *state.State, layout history.Layout) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.announced.prune(s)
	for id := range s.Unsealed {
		alert := s.Alerts[id]
		tasks := r.slots[slot{alert.Watch, alert.Key.Turbine}]
		if tasks == nil {
			tasks = r.slots[slot{alert.Watch, 0}]
		}
		for _, t := range tasks {
			if t.sealing[id] == nil && t.judges(alert.Key) && !r.finishing.seals(id) {
				t.sealing[id] = t.newSealing(&alert.Alert, layout)
			}
		}
	}
	for t := range allTasks(r.slots) {
		t.letGo(s)
	}
	for _, t := range r.finishing {
		t.letGo(s)
	}
	r.stopFinished(false)
}

// letGo drops the alerts that are sealed, and the outputs that no alert can need.
func (t *task) letGo(s *state.State) {
	w := s.Watches[t.watch]
	if w == nil {
		return
	}
	maps.DeleteFunc(t.sealing, func(id records.AlertID, _ *sealing) bool { return !s.Unsealed[id] })
	// No waiver passes an alert that is uncommitted, so this keeps those too.
	from := plan.Window(w.Waivers[t.partition.Turbine].Through).From
	for _, open := range t.sealing {
		from = min(from, open.window.From)
	}
	from = max(from, t.done-keepLimit)
	t.stages.Keep(from)
	t.kept = max(t.kept, from)
	needed := sample.Span{From: from - t.rule.Plan.LookBack(), To: sample.Forever}
	maps.DeleteFunc(t.skips, func(_ sample.Group, skips *skipped) bool {
		skips.silent, skips.lost = skips.silent.Clip(needed), skips.lost.Clip(needed)
		return len(skips.silent)+len(skips.lost) == 0
	})
}

func (t *task) newSealing(alert *records.Alert, layout history.Layout) *sealing {
	condition, window := &t.rule.Plan.Condition, plan.Window(alert.Time)
	inputs := make([][]history.Shard, len(condition.Steps))
	for step := range inputs {
		part := condition.Causes(t.catalog, t.farm, alert.Key, window, t.dataFrom)
		part.Kinds = condition.InputKinds(alert.Key, step+1)
		for _, g := range part.Groups(t.catalog) {
			inputs[step] = append(inputs[step], layout.Shard(g))
		}
	}
	return &sealing{cut.NewSealing(alert.Time, inputs, t.clocked), alert.Key, window, window.From < t.kept}
}

// seal records the windows of the stages that their markers have reached.
func (t *task) seal() []state.Seals {
	var out []state.Seals
	condition := &t.rule.Plan.Condition
	for id, s := range t.sealing {
		seals := s.Seal(t.done, func(step int, through sample.Time) uint64 {
			span := stage.Span(condition, step, s.window)
			span.To = through
			return stage.Sum(t.stages.Outputs(s.key, step, span))
		})
		if seals == nil {
			continue
		}
		for i := range seals {
			seals[i].Rebuilt = s.rebuilt
		}
		seals[len(seals)-1].Skips = t.skipped(s.key, s.window, seals[0].Through)
		out = append(out, state.Seals{Alert: id, Seals: seals})
	}
	return out
}

// skipped lists what the task has gone without, of the causes of a key's window up to a time.
func (t *task) skipped(key plan.Key, window sample.Span, through sample.Time) (out []records.Skip) {
	condition := &t.rule.Plan.Condition
	if len(t.skips) == 0 || len(condition.Steps) == 0 {
		return nil
	}
	span := sample.Span{From: window.From - condition.LookBack(), To: through}
	causes := condition.Causes(t.catalog, t.farm, key, window, t.dataFrom)
	for _, g := range causes.Groups(t.catalog) {
		if skips := t.skips[g]; skips != nil {
			for _, part := range skips.silent.Clip(span) {
				out = append(out, records.Skip{Group: g, Span: part})
			}
			for _, part := range skips.lost.Clip(span) {
				out = append(out, records.Skip{Group: g, Span: part, Lost: true})
			}
		}
	}
	return out
}
