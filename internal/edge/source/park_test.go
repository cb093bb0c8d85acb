package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// frontiers is a farm's reader that also notes which frontier each push has moved.
type frontiers struct {
	*farm
	moved []source.Frontier
}

func (r *frontiers) Push(from string, p source.Push) {
	r.farm.Push(from, p)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.moved = slices.Compact(append(r.moved, p.Frontier))
}

// Its source stays quiet, so the next frontier is parked just where the one ahead has got to.
func TestTasksAreToldThatAParkedFrontierIsGone(t *testing.T) {
	story(t, func(f *farm) {
		reader := &frontiers{farm: f}
		for _, stages := range f.stages {
			stages.SetReader(reader)
		}
		f.stream(0, 10)
		f.runUntil(30)
		stray := state.Late{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(1, 2), Stray: true}
		f.Apply(state.Command{Report: &state.Report{Edge: "b", Late: []state.Late{stray}}})
		f.runUntil(40)
		f.mu.Lock()
		defer f.mu.Unlock()
		if want := []source.Frontier{source.Only, source.Ahead, source.Only, source.Ahead}; !slices.Equal(reader.moved, want) {
			t.Errorf("its pushes were of the frontiers %v, want %v", reader.moved, want)
		}
	})
}
