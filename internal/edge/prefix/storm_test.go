package prefix

import (
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// slowMarkers is tasks that take no marker until the test lets them.
type slowMarkers struct {
	*farm
	free chan struct{}
}

func (s slowMarkers) Marker(source.Marker) { <-s.free }

func TestNoPushWaitsForMarkers(t *testing.T) {
	story(t, func(f *farm) {
		tasks := slowMarkers{f, make(chan struct{})}
		defer close(tasks.free)
		f.stages.Tasks = tasks
		f.begin(0)
		f.runUntil(51)
		f.mark(false)
		f.runUntil(53)
		if len(f.pushed) != 1 {
			f.t.Errorf("while a marker is being passed on, it pushes %+v", f.pushed)
		}
	})
}

// sealAt closes and seals the window of an alert, which is numbered by its time, and checks the sum.
func (f *farm) sealAt(seconds sample.Time, edition uint64) {
	f.t.Helper()
	var c *plan.Condition
	f.Read(func(s *state.State) { c = &s.Rules[1].Plan.Condition })
	window := plan.Window(f.t0 + seconds*second)
	part := Part{Keys: stage.Instances(c, f.prefix, plan.Key{})[0], Through: window.To}
	seals, err := f.stages.Seal(f.t.Context(), f.id, records.AlertID(seconds), edition, []Part{part})
	read := func(sample.Group) []byte { return f.raw(sample.Span{From: f.t0, To: window.To}).Runs }
	want := stage.Sum(stage.Recompute(c, f.prefix.Catalog, 1, plan.Key{}, window, f.t0, read, nil)[0])
	if err != nil || seals[0].Sum != want {
		f.t.Errorf("at %d s it gives %+v, %v, want the sum %d", seconds, seals, err, want)
	}
}

func (f *farm) closeWindows(edition uint64, seconds ...sample.Time) {
	marker := source.Marker{Group: nacelle, ForPrefix: true}
	for _, s := range seconds {
		marker.Marks = append(marker.Marks, source.Mark{
			Alert: records.AlertID(s), Slot: state.Slot{Line: 1}, Watch: 1, Time: f.t0 + s*second, DataFrom: f.t0, Edition: edition, Closes: true, Prefix: f.id.Prefix,
		})
	}
	f.stages.Marker(marker)
	synctest.Wait()
}

func TestAStormsWindowsAreWorkedOutAgainOnceForEachEdition(t *testing.T) {
	story(t, func(f *farm) {
		f.runUntil(100)
		f.closeWindows(0, 60, 61, 62)
		f.sealAt(61, 0)
		f.sealAt(62, 0)
		f.change(func() { f.noFetches = true })
		f.sealAt(60, 0)

		f.change(func() { f.heat, f.noFetches = sample.Spans{f.span(40, 42)}, false })
		late := state.Late{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(40, 42)}
		f.Apply(state.Command{Report: &state.Report{Late: []state.Late{late}}})
		f.Read(f.stages.Follow)
		f.closeWindows(f.stages.seen, 60, 61, 62)
		f.sealAt(62, f.stages.seen)
		f.change(func() { f.noFetches = true })
		f.sealAt(60, f.stages.seen)
		f.sealAt(61, f.stages.seen)
	})
}
