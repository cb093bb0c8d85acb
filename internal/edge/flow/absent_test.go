package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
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
