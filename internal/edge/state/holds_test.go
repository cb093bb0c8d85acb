package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestWhoseSilenceAHoldPutsOff(t *testing.T) {
	own, other := sample.KindsOf(1), sample.KindsOf(2)
	groups, key := []sample.Group{{Turbine: 1, Kind: 1}, {Turbine: 2, Kind: 1}}, plan.Key{Turbine: 1}
	for _, c := range []struct {
		keys   []state.Outage
		isHeld bool
	}{
		{[]state.Outage{state.HeldBack("g", 1, ""), state.Sends("g", 1, own)}, true},
		{[]state.Outage{state.HeldBack("g", 1, ""), state.Sends("g", 1, "")}, true},
		{[]state.Outage{state.HeldBack("g", 1, ""), state.Sends("h", 1, own)}, false},
		{[]state.Outage{state.HeldBack("g", 1, ""), state.Sends("g", 1, other), state.Sends("g", 2, own), {Turbine: 1, Cause: state.NotConnected}}, false},
		{[]state.Outage{state.HeldBack("g", 1, "a"), state.Sends("g", 1, own)}, false},
		{[]state.Outage{state.HeldBack("g", 1, "a"), state.HeldBack("g", 1, "b"), state.Sends("g", 1, own)}, true},
		{[]state.Outage{state.HeldBack("g", 0, ""), state.Sends("g", 1, own)}, true},
		{[]state.Outage{state.HeldBack("g", 2, ""), state.Sends("g", 1, own), state.Sends("g", 2, own)}, false},
		{[]state.Outage{state.Starved("a")}, false},
		{[]state.Outage{state.Starved("a"), state.Starved("b")}, true},
	} {
		s := state.New(1)
		s.View.Edges, s.Outages = map[string]state.Member{"a": {}, "b": {}, "c": {}, "d": {}}, state.Outages{}
		for _, key := range c.keys {
			s.Outages[key] = sample.Spans{{From: 10, To: 20}}
		}
		holds := s.Holds()
		if (holds.Until(groups, key, 15, 1) == 20) != c.isHeld || holds.Until(groups, key, 5, 1) != 5 {
			t.Errorf("%+v: a silence that is due at 15 waits until %d", c.keys, holds.Until(groups, key, 15, 1))
		}
	}
}

func TestASilenceWaitsOnlyForWhatIsNotMadeGood(t *testing.T) {
	s := state.New(1)
	s.Outages = state.Outages{
		state.HeldBack("g", 1, ""): {{From: 10, To: 100}}, state.Sends("g", 1, ""): {{From: 10, To: 100}},
		state.MadeGood("g", 1): {{From: 9, To: 30}, {From: 40, To: 80}},
		state.MadeGood("g", 2): {{From: 9, To: 100}}, state.MadeGood("h", 1): {{From: 9, To: 100}},
	}
	for due, want := range map[sample.Time]sample.Time{12: 12, 30: 30, 31: 48, 47: 48, 49: 49, 81: 100} {
		if got := s.Holds().Until([]sample.Group{{Turbine: 1, Kind: 1}}, plan.Key{Turbine: 1}, due, 8); got != want {
			t.Errorf("one that is due at %d waits until %d, want %d", due, got, want)
		}
	}
}
