package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAStormsMarkersAreRepeatedInTurns(t *testing.T) {
	const alerts, mostInASecond = 10_000, 8192
	story(t, func(f *farm) {
		f.stream(0, 40)
		progress := &state.Progress{Edge: "a", As: edgetest.Live("a")}
		for i := range sample.Time(alerts) {
			progress.Findings = append(progress.Findings, state.Finding{
				Slot: state.Slot{Line: 1, Turbine: 1}, Key: plan.Key{Turbine: 1, Kind: nacelle.Kind, Sensor: 1},
				Severity: plan.Alert, Time: f.at(39) + i, Standing: records.Confirmed,
			})
		}
		f.Apply(state.Command{Progress: progress})
		f.stream(40, 72)
		repeated := map[records.AlertID]bool{}
		for s := sample.Time(72); s < 74; s++ {
			before := len(f.seenMarks())
			f.stream(s, s+1)
			marks := f.seenMarks()[before:]
			if len(marks) > mostInASecond {
				f.t.Errorf("it repeats %d marks in a second", len(marks))
			}
			for _, m := range marks {
				repeated[m.Alert] = true
			}
		}
		if len(repeated) != alerts {
			f.t.Errorf("%d of %d alerts have had their turn", len(repeated), alerts)
		}
	})
}
