package grid

import (
	"fmt"
	"math"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

func rowOf(voltage, power shape) api.GridTurbine {
	r := row{event: event, GridTurbine: api.GridTurbine{Outcome: api.NotKnown}}
	findDips(&r, []signal{voltage.signal(false)}, plan.Window(event))
	findTrip(&r, power.signal(false), plan.Window(event))
	return r.GridTurbine
}

func TestAStopThatIsNoTripIsToldWithItsLength(t *testing.T) {
	for want, power := range map[string]shape{
		"lost power, then resumed 8 []": {{0.5, 8.5, 0.001}},
		"lost power, then resumed 6 [It lost power 2 times, and that is the longest.]": {{0, 1, 0}, {4, 10, 0}},
		"not known 1.9 [It had no power for at least 1.9 s from +0.00 s.]":             {{0, 2, 0}, {2, 20, absent}},
		"tripped 2 [It had no power for 2.0 s from +0.00 s.]":                          {{0, 2, 0}, {5, 31, 0}},
	} {
		if r := rowOf(nil, power); r.Stop == nil || fmt.Sprint(r.Outcome, " ", r.Stop.Seconds, " ", r.Notes) != want {
			t.Errorf("got %+v and %+v, want %s", r, r.Stop, want)
		}
	}
}

func TestAFarmsLineHasNoCountThatItCannotKnow(t *testing.T) {
	nothing := shape{{-50, 50, absent}}
	calm, unheard, tripped := rowOf(nil, nil), rowOf(nothing, nothing), rowOf(shape{{0, 1, 350}}, shape{{0, 31, 0}})
	for want, turbines := range map[string][]api.GridTurbine{
		"0//0/0": {calm},
		"not known/not known/not known/not known": {calm, unheard},
		"1/50%/1/0": {calm, tripped},
		"1 or more/50% or lower/1 or more/not known": {tripped, unheard},
		"1 or more/0%/not known/not known":           {rowOf(shape{{0, 31, -0.3}}, nothing), unheard},
	} {
		s := sumOf(api.GridFarm{Turbines: turbines})
		if got := fmt.Sprintf("%s/%s/%s/%s", s.Dipped, s.Lowest, s.Tripped, s.Resumed); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if dip := rowOf(shape{{0, 1, math.Copysign(0, -1)}}, nil).Deepest; math.Signbit(dip.Percent) {
		t.Errorf("a blackout is %v%%", dip.Percent)
	}
}
