package edge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAnEdgeStandsStillOnlyIfMostOfItsTasksDo(t *testing.T) {
	for stuck, want := range []bool{false, false, true, true} {
		synctest.Test(t, func(t *testing.T) {
			s := &state.State{}
			s.Tasks, s.Waivers = map[state.Slot]*state.Task{}, map[state.Slot]state.Waiver{}
			for turbine, owner := range []string{"a", "a", "a", "b", "b", "b"} {
				s.Tasks[state.Slot{Turbine: turbine}] = &state.Task{Owner: owner, Span: sample.Span{To: sample.Forever}}
			}
			var w standstill
			for second := range 70 {
				for turbine := stuck; turbine < 3; turbine++ { // These are an hour behind, and move slowly.
					s.Waivers[state.Slot{Turbine: turbine}] = state.Waiver{Through: sample.Now() - sample.Hour - sample.Time(second)*sample.Second/2}
				}
				if got := w.look(s, "a", nil, false); got != (want && second > 60) {
					t.Fatalf("with %d of 3 stuck, after %d s: %v", stuck, second, got)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestAnEdgeThatJudgesNothingIsFoundOutInSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		moves, isCrowded bool
		within           time.Duration
	}{
		"it has input, and does nothing": {false, false, 10 * time.Second},
		"it reads its look-back":         {true, false, 61 * time.Second},
		"it has no processor":            {false, true, 61 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, slot, owing := &state.State{}, state.Slot{Turbine: 1}, sample.Time(1)
			s.Tasks = map[state.Slot]*state.Task{slot: {Owner: "a", Span: sample.Span{To: sample.Forever}}}
			var w standstill
			began := time.Now()
			for ; !w.look(s, "a", map[state.Slot]sample.Time{slot: owing}, c.isCrowded); time.Sleep(time.Second) {
				if c.moves {
					owing++
				}
			}
			if took := time.Since(began); took > c.within || took < c.within-2*time.Second {
				t.Errorf("if %s, it keeps its turbines for %v", name, took)
			}
		})
	}
}
