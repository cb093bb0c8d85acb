package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// wantEverything has a cut want a minute of each of the turbine's sensors, as a storm's does.
func (f *farm) wantEverything() {
	f.stream(0, 70)
	f.wantEverythingNow()
}

func (f *farm) wantEverythingNow() {
	wanted := state.Pins{}
	for _, kind := range f.Table("a").Catalog.Kinds {
		wanted[sample.Group{Turbine: 1, Kind: kind.ID}] = sample.Spans{f.span(10, 70)}
	}
	f.stages["a"].SetWanted(wanted, 0)
}

func TestAStormsPastIsRecordedInTheTurnsOfSnapshots(t *testing.T) {
	story(t, func(f *farm) {
		free := f.machines["a"].Clog(f.t, sched.Snapshots)
		f.wantEverything()
		f.stream(70, 71)
		if bytes := f.stages["a"].RecorderBytes(); bytes > 0 {
			t.Errorf("after 1 s it has recorded %d bytes", bytes)
		}
		free()
		f.stream(71, 75)
		if f.stages["a"].RecorderBytes() == 0 {
			t.Error("after 5 s it has recorded nothing")
		}
	})
}

func TestAPullDoesNotWaitForAStormsAlerts(t *testing.T) {
	story(t, func(f *farm) {
		f.wantEverything()
		f.wantPiece(f.span(10, 70), 0, f.span(10, 70))
		if sample.Now() > f.at(71) {
			t.Errorf("it came at %.1f s", (sample.Now() - f.t0).Seconds())
		}
	})
}
