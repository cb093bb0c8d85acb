package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestADoubtAboutTimesOutlastsABlackout(t *testing.T) {
	const began = sample.Hour
	farm := state.State{Undated: []state.Undated{{Settled: began, Until: began + sample.Minute}}}
	if got := farm.Unproved(began + 3*sample.Minute); len(got) > 0 {
		t.Errorf("a farm that has listened still has %+v", got)
	}
	farm.Deaf = sample.Spans{{From: began + sample.Second, To: began + 3*sample.Minute}}
	if soon, later := farm.Unproved(began+3*sample.Minute), farm.Unproved(began+4*sample.Minute); len(soon) != 1 || len(later) != 0 {
		t.Errorf("at a blackout's end it has %+v, and a minute later %+v", soon, later)
	}
}

// Headquarters may hear that a sample has left its old time before it has it at the new one.
func TestARecordWaitsForAllOfAMoveToCross(t *testing.T) {
	for _, hasOffset := range []bool{true, false} {
		l, f := newLedger(t, hot, "a"), found(1, second)
		l.tell(second, f)
		if hasOffset {
			l.apply(2*second, state.Command{Clock: &records.Clock{Turbine: 1, Sensors: []records.SensorID{0}, Offset: 40 * second}})
		}
		moved := state.Late{Turbine: 1, Kinds: sample.KindsOf(nacelle(1).Kind), Span: between(0, second), Replaces: true}
		l.apply(3*second, state.Command{Report: &state.Report{Edge: "a", Late: []state.Late{moved}}})
		if got := l.alert(f).Checking; got != hasOffset {
			t.Errorf("with an offset %v, the record waits %v", hasOffset, got)
		}
	}
}
