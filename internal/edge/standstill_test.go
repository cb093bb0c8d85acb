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
				if got := w.look(s, "a"); got != (want && second > 60) {
					t.Fatalf("with %d of 3 stuck, after %d s: %v", stuck, second, got)
				}
				time.Sleep(time.Second)
			}
		})
	}
}
