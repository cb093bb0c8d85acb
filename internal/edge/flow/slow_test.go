package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestASlowSensorsAlertThatRingsAgainSavesTheSampleBehindIt(t *testing.T) {
	story(t, hot, func(f *farm) {
		slow := widened(layout(1), 0)
		slow.Kinds[edgetest.NacelleTemp].Hz = 0.0125
		f.Import(slow)
		f.heatUp(1, 9, 10)
		f.lack(1, series.Hole{Span: f.span(10, 90), Reason: records.SourceDropped})
		f.runUntil(55)
		f.Apply(state.Command{Actions: []records.Action{{Alert: f.alerts()[0].ID(), Clear: true, Ack: records.Ack{By: operator, At: sample.Now()}}}})
		f.runUntil(60)
		again := f.alerts()[1]
		f.Read(func(s *state.State) {
			rule, cat := s.RuleOf(again.Watch)
			saved := assemble.NewScope(&again.Alert, rule, cat).DerivedFrom()
			read := func(sample.Group) []byte { return f.stretch(1, saved).Runs }
			tested := stage.Tested(&rule.Plan.Condition, cat, 1, again.Key, again.Time, again.DataFrom, read, nil)
			if wanted := s.Cuts[again.Snapshot].Wants[0].Span; !wanted.Has(f.at(10)) || tested[0].Value != again.Value {
				t.Errorf("the cut wants %v from %v, and its record gives %v", wanted, f.t0, tested)
			}
		})
	})
}
