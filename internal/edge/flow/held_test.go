package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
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

// It has samples of the hold's time, but none was heard by the end of that. So they were late by themselves.
func TestASampleThatWaitedPutsASilenceOffOnlyUntilItsHoldEnds(t *testing.T) {
	story(t, "read nacelle temp | alert if silent for 10s", func(f *farm) {
		f.runUntil(1)
		held, g := sample.Spans{f.span(8, 12)}, nacelle(1)
		ledger := state.New(1)
		ledger.Outages = state.Outages{state.HeldBack("g", 1, "a"): held, state.Sends("g", 1, ""): held, state.MadeGood("g", 1): held}
		stages, all := f.front(1).newStages(f.at(0)), f.span(0, 30)
		stages.HearApart()
		ledger.Holds().TellWaited(stages, g, edgetest.Temps(all, func(sample.Time) float32 { return 20 }), all)
		events := stages.Advance(all.To, nil)
		if len(events) == 0 || events[0].Time < f.at(12) || events[0].Time > f.at(14) {
			t.Errorf("the events are %+v", events)
		}
	})
}
