package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAWaiverFromAClockThatWasAheadHidesNothing(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.runUntil(60)
		f.stop()
		progress := &state.Progress{Edge: "a", As: edgetest.Live("a"), Usual: &state.Waiver{Through: sample.Now() + 10*sample.Minute}}
		f.Read(func(s *state.State) { progress.RoutingAt, progress.Usual.Seen = s.RoutingAt, s.Index })
		f.Apply(state.Command{Progress: progress})
		f.start()
		f.heatUp(1, 70, 71)
		f.runUntil(75)
		if alerts := f.alerts(); len(alerts) != 1 {
			t.Errorf("there are %d alerts", len(alerts))
		}
	})
}
