package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
)

// An edge had the lane for a moment, and doubted its source's times.
func TestSnapshotsWaitForALeftOverDoubtOnlyUntilItsSourceIsOnTime(t *testing.T) {
	for _, isOnTime := range []bool{true, false} {
		story(t, func(f *farm) {
			f.streamField(0, 40, 0)
			u := state.Undated{Group: nacelle, Hole: f.span(20, 21), Settled: f.at(20), Reached: f.at(20), Arrived: f.at(40), Until: f.at(100), HeldUntil: f.at(100)}
			f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
			if f.streamField(40, 50, 0); !f.snapshotsWait() {
				t.Error("snapshots have not waited for the source to show its times")
			}
			if isOnTime {
				f.streamField(50, 60, 0)
			}
			if f.runUntil(60); f.snapshotsWait() == isOnTime {
				t.Errorf("the source is on time: %t, and snapshots wait: %t", isOnTime, f.snapshotsWait())
			}
		})
	}
}
