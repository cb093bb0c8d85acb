package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// Each round of repairs asks an edge that is 300 ms away, and one is under way as the nacelle's span is listed.
func TestARuleWaitsOnlyForItsOwnChannelsRepair(t *testing.T) {
	story(t, func(f *farm) {
		f.SetRule("read nacelle temp, wind speed | alert if silent for 10s")
		f.route(edges...)
		f.stream(0, 40)
		f.world.Set("b", "a", memnet.Conditions{Delay: 300 * time.Millisecond})
		var others []sample.KindID
		for g := range f.Table("a").Readers {
			if g != nacelle {
				others = append(others, g.Kind)
			}
		}
		for _, late := range []state.Late{
			{Turbine: 1, Kinds: sample.KindsOf(others...), Span: f.span(39, 40), Stray: true},
			{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(5, 6), Stray: true},
		} {
			time.Sleep(350 * time.Millisecond)
			f.Apply(state.Command{Report: &state.Report{Edge: "b", Late: []state.Late{late}}})
		}
		_, seen := f.late()
		began := time.Now()
		stretch, err := f.stages["a"].Fetch(f.t.Context(), nacelle, f.span(15, 20), false, seen)
		if err != nil || time.Since(began) > 350*time.Millisecond { // The fetch asks that edge too.
			f.t.Fatalf("it took %v (%v)", time.Since(began), err)
		}
		f.wantSamples(stretch.Runs, f.span(15, 20))
	})
}
