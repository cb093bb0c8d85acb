package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Its source stays quiet, so the next frontier is parked just where the one ahead has got to.
func TestTasksAreToldThatAParkedFrontierIsGone(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 10)
		f.runUntil(30)
		stray := state.Late{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(1, 2), Stray: true}
		f.Apply(state.Command{Report: &state.Report{Edge: "b", Late: []state.Late{stray}}})
		f.runUntil(40)
		f.mu.Lock()
		defer f.mu.Unlock()
		if want := []source.Frontier{source.Only, source.Ahead, source.Only, source.Ahead}; !slices.Equal(f.moved, want) {
			t.Errorf("its pushes were of the frontiers %v, want %v", f.moved, want)
		}
	})
}
