package level3

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Resume completes a state that was put together from an earlier release's rules, tasks, alerts and cuts.
// Every edge is down, and each task has judged nothing of its span.
func (s *State) Resume() {
	a := applier{State: s, now: s.Now}
	for slot, t := range s.Tasks {
		t.Anchor, t.Began = a.anchor(slot, s.Rules[t.Watch]), t.Span.From
		s.Waivers[slot] = Waiver{Through: t.Span.From}
		slices.SortStableFunc(t.Alerts, func(x, y Dated) int { return cmp.Compare(x.Time, y.Time) })
		for _, dated := range t.Alerts {
			if t.Span.To != sample.Forever && s.Alerts[dated.ID].Cleared == 0 {
				a.revise(dated.ID, func(alert *Alert) { alert.stop(t.Span.To, RuleGone) })
			}
		}
	}
	if s.View.Epoch == 0 {
		return
	}
	down := map[string]Member{}
	for edge := range s.View.Edges {
		down[edge] = Member{Role: Down, Since: s.Now}
	}
	a.route(&Command{Now: s.Now, View: &ViewChange{Epoch: s.View.Epoch, Edges: down}})
}
