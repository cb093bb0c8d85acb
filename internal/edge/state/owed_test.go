package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// owingFarm has had a storm at 111 s. A backlog of all turbines but the first has then come in slivers, up to 100 s.
func owingFarm(turbines int, slivers sample.Time) (_ *state.State, raise func(...state.Finding)) {
	s := state.New(1)
	apply := func(c state.Command) {
		c.Now, c.Logic = t0+110*second, state.Logic6
		s.Apply(s.Index+1, &c)
	}
	apply(state.Command{
		View:   &state.ViewChange{Edges: map[string]state.Member{"a": edgetest.Live("a")}, Incarnation: "x"},
		Config: &records.Config{Version: 1, Catalog: catalog.Reference(1, turbines)},
	})
	apply(state.Command{Config: edgetest.NextConfig(s, hot)})
	raise = func(findings ...state.Finding) {
		apply(state.Command{Progress: &state.Progress{Edge: "a", As: s.View.Edges["a"], RoutingAt: s.RoutingAt, Findings: findings}})
	}
	for turbine := 1; turbine <= turbines; turbine++ {
		raise(found(turbine, 111*second))
	}
	for i := range slivers {
		span, report := between(90*second+i*10*second/slivers, 90*second+(i+1)*10*second/slivers), new(state.Report)
		for turbine := 2; turbine <= turbines; turbine++ {
			report.Late = append(report.Late, state.Late{Turbine: turbine, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: span})
		}
		apply(state.Command{Report: report})
	}
	return s, raise
}

func TestANewAlertIsCheckedOnlyIfItsOwnPictureIsWantedAgain(t *testing.T) {
	s, raise := owingFarm(3, 10)
	findings := []state.Finding{found(1, 112*second), found(2, 112*second), found(3, 129*second), found(3, 131*second)}
	raise(findings...)
	for i, want := range []bool{false, true, true, false} {
		if got := s.Alerts[s.AlertOf(&findings[i]).ID()].Checking; got != want {
			t.Errorf("alert %d is being checked: %t", i, got)
		}
	}
}

// A flood follows the backlog, and its turbines take turns.
func BenchmarkAlertsAfterABacklog(b *testing.B) {
	const turbines = 90
	_, raise := owingFarm(turbines, 200)
	for at := 140 * second; b.Loop(); {
		findings := make([]state.Finding, 1000)
		for i := range findings {
			at += sample.Millisecond / 10
			findings[i] = found(1+i%turbines, at)
		}
		raise(findings...)
	}
}
