package task

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// subject is one key of one watch.
type subject struct {
	watch int
	key   plan.Key
}

// announced is the alerts that some edge has shown, and that no waiver has passed. A
// task that starts can't learn of them from the ledger.
type announced map[subject][]Shown

// NoteShown tells the runner of alerts that have been shown with their ids pending.
func (r *Runner) NoteShown(alerts []Shown) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, shown := range alerts {
		of := subject{shown.Event.Watch, shown.Event.Key}
		if !slices.ContainsFunc(r.announced[of], func(s Shown) bool { return s.Event.Time == shown.Event.Time }) {
			r.announced[of] = append(r.announced[of], shown)
		}
	}
}

func (a announced) prune(s *state.State) {
	maps.DeleteFunc(a, func(of subject, alerts []Shown) bool {
		w := s.Watches[of.watch]
		if w == nil {
			return true
		}
		rule, _ := s.RuleOf(of.watch)
		waived := w.Waivers[state.Slot(&rule.Plan.Condition, of.key.Turbine)].Through
		a[of] = slices.DeleteFunc(alerts, func(shown Shown) bool { return shown.Event.Time <= waived })
		return len(a[of]) == 0
	})
}

// reconcile replaces a raise with the shown alert of the same episode. A task that has
// lost samples finds that episode later than the one that had them.
func (a announced) reconcile(t *task, e *pending) {
	last := max(t.since, t.latest[e.Key])
	t.latest[e.Key] = e.Time
	if e.Alert == nil {
		return
	}
	for _, shown := range a[subject{t.watch, e.Key}] {
		if at := shown.Event.Time; shown.Event.Raise == e.Raise && last < at && at < e.Time && !t.couldClear(e.Key, sample.Span{From: at, To: e.Time}) {
			*e = pending{shown.Event, &shown.Alert}
			return
		}
	}
}

// couldClear reports whether the task has judged a key for long enough, at the end of
// a span, to see an episode end.
func (t *task) couldClear(key plan.Key, span sample.Span) bool {
	condition := &t.rule.Plan.Condition
	for g, skips := range t.skips {
		lost := skips.lost.Clip(sample.Span{To: span.To})
		if len(lost) > 0 && (key.Turbine == 0 || key.Turbine == g.Turbine) {
			span.From = max(span.From, lost[len(lost)-1].To+condition.LookBack())
		}
	}
	return span.To-span.From >= max(condition.Clear.For, plan.Tick+1)
}
