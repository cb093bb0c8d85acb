package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// One edge's report of late switches, which outdates a storm's records while a whole farm's clocks are in doubt.
func BenchmarkReportThatOutdatesAStorm(b *testing.B) {
	const turbines, kinds = 90, 40
	s, cat := state.New(1), catalog.Reference(1, turbines)
	var switches []sample.KindID
	for i := range cat.Kinds {
		if cat.Kinds[i].OnChange = cat.Kinds[i].Class == catalog.Switch; cat.Kinds[i].OnChange {
			switches = append(switches, sample.KindID(i))
		}
	}
	apply := func(c state.Command) {
		c.Now, c.Logic = t0+110*second, state.Logic6
		s.Apply(s.Index+1, &c)
	}
	apply(state.Command{
		View:   &state.ViewChange{Edges: map[string]state.Member{"a": edgetest.Live("a")}, Incarnation: "x"},
		Config: &records.Config{Version: 1, Catalog: cat},
	})
	apply(state.Command{Config: edgetest.NextConfig(s, "read nacelle temp | alert if above 70 | snapshot everything from whole farm")})
	storm, doubts, report := &state.Progress{Edge: "a", As: s.View.Edges["a"], RoutingAt: s.RoutingAt}, new(state.Report), &state.Report{Edge: "a"}
	for i := range turbines * 67 {
		storm.Findings = append(storm.Findings, found(1+i%turbines, 111*second+sample.Time(i)*50_000))
	}
	for i := range turbines * kinds {
		u := backlogOf(1 + i/kinds)
		u.Group.Kind = sample.KindID(i % kinds)
		doubts.Undated = append(doubts.Undated, u)
	}
	for turbine := range turbines / 10 {
		report.Late = append(report.Late, state.Late{Turbine: 1 + turbine, Kinds: sample.KindsOf(switches...), Span: between(100*second, 101*second), Replaces: true})
	}
	apply(state.Command{Progress: storm})
	apply(state.Command{Report: doubts})
	for b.Loop() {
		apply(state.Command{Report: report})
	}
	if len(s.Outdated) != len(storm.Findings) {
		b.Fatalf("%d alerts are outdated", len(s.Outdated))
	}
}
