package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway's clock is right, and it is always 3 s late. Its backlog comes in no order, from 79 to 82 s, and its times are proved.
// Another sensor's clock then calls for a look at what has come since 81 s.
func TestALookFromWithinABacklogMovesNothingThatWasProved(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		for _, fault := range []string{"none", "the primary dies", "all restart"} {
			story(t, func(f *farm) {
				f.SetRule(rule)
				f.route(edges...)
				streamLate := func(from, to sample.Time) {
					for s := from; s < to; s++ {
						f.runUntil(s + 4)
						f.sendField(s, 0)
					}
				}
				streamLate(0, 40)
				f.runUntil(79)
				f.sendField(45, 0)
				f.runUntil(80)
				f.sendField(41, 0)
				f.runUntil(82)
				for s := sample.Time(40); s < 79; s++ {
					if s != 41 && s != 45 {
						f.sendField(s, 0)
					}
				}
				streamLate(79, 105)
				switch fault {
				case "all restart":
					time.Sleep(100 * time.Millisecond) // The last message is acknowledged.
					f.restart()
				case "the primary dies":
					f.machines["a"].Stop()
					f.Evict("a")
					f.route("b", "c")
				}
				streamLate(105, 113)
				other := []records.SensorID{records.SensorOf(nacelle.Kind+1, 0)}
				f.Apply(state.Command{Clock: &records.Clock{Turbine: 1, Sensors: other, From: f.at(100), Offset: 40 * second, At: f.at(116)}})
				streamLate(113, 130)
				if f.wantTrueTimes(128); t.Failed() {
					f.t.Fatalf("that was with %q, and the fault: %s", rule, fault)
				}
			})
		}
	}
}
