package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// reportUntil has the first edge account for itself every second.
func (f *farm) reportUntil(end sample.Time, late ...state.Late) {
	for now := (sample.Now() - f.t0) / second; now < end; now++ {
		report := &state.Report{Edge: f.edges[0], Late: late, Through: sample.Now()}
		f.Read(func(s *state.State) { report.As, report.PlacedAt = s.View.Edges[report.Edge], s.PlacedAt })
		f.Apply(state.Command{Report: report})
		late = nil
		f.runUntil(now + 1)
	}
}

// The last second before the silence is on one edge alone, and a review reads that time while the edge is away.
func TestASilenceIsNotWithdrawnWhileTheStraysBeforeItAreOutOfReach(t *testing.T) {
	story(t, "read nacelle temp | alert if silent for 8s", func(f *farm) {
		f.cutOff(1, 10, 1000)
		f.reportUntil(11)
		f.reportUntil(25, state.Late{Turbine: 1, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: f.span(9, 10), Stray: true})
		f.runUntil(35)
		f.cutOff(1, 9, 1000)
		f.list(1, 9, 20)
		f.runUntil(50)
		f.cutOff(1, 10, 1000)
		f.reportUntil(60)
		f.want(life{provisional, confirmed})
	})
}

func TestASilenceWhoseInputABudgetHasDroppedIsNotConfirmed(t *testing.T) {
	story(t, "read nacelle temp | alert if silent for 8s", func(f *farm) {
		f.cutOff(1, 10, 20)
		f.reportUntil(100)
		f.lack(1, series.Hole{Span: f.span(60, 90), Reason: records.HoldFull})
		shown := f.alerts()[0].Finding()
		shown.Time, shown.Ended, shown.Heard = f.at(75), 0, 0
		f.Apply(state.Command{Notices: []state.Notice{{Finding: shown, Alert: shown.Alert(1, &records.Rule{ID: 1}, 0)}}})
		f.reportUntil(130)
		f.restart()
		f.list(1, 60, 90)
		f.reportUntil(140)
		if got := f.alerts()[1]; got.Standing != records.Unjudged || got.Cleared == 0 {
			t.Errorf("it is %s, and cleared at %d", got.Standing, got.Cleared)
		}
	})
}
