package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestASilenceWaitsOutItsHoldAndKeepsItsStartIfItsTaskMoves(t *testing.T) {
	for _, moves := range []bool{false, true} {
		story(t, "read nacelle temp | alert if silent for 10s", func(f *farm) {
			held := sample.Spans{f.span(25, 90)}
			f.Apply(state.Command{Outages: state.Outages{state.HeldBack("g", 1, ""): held, state.Sends("g", 1, ""): held}})
			f.cutOff(1, 20, 200)
			if f.runUntil(80); moves {
				f.restart()
			}
			f.runUntil(100)
			alerts := f.alerts()
			if len(alerts) != 1 {
				t.Fatalf("there are %d alerts", len(alerts))
			}
			f.wantTime("its time", alerts[0].Time, f.at(90))
			f.wantTime("its start", alerts[0].SilentSince, f.at(20))
		})
	}
}
