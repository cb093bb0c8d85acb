package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Its taker first dates the samples after the step 5 s back, where they begin the episode early.
func TestSamplesInDoubtWithdrawNoConfirmedAlert(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, 5)
	s.befall(0, sim.Clock, 21*second, 0, 0)
	s.trip(brieflyHeld, 1, 1, 20*second)
	play(t, s, nil, func(r *run) {
		if oneAlertNear(20 * second)(r); r.feeds.alerts[r.alerts[0].ID].wasWithdrawn {
			r.Errorf("%s was withdrawn for a while", r.describe(r.alerts[0]))
		}
	})
}

// loneSwitch has a second gateway send nothing but the tap.
func loneSwitch(taps ...tap) *script {
	s := small(tapIsHigh)
	s.turbines, s.taps = 1, taps
	s.gateways = []habit{{protocol: batch, components: components}, {protocol: mqttJSON, components: []string{tapComponent}, every: second}}
	return s
}

func oneAlertOnAllInput(r *run) {
	if standing(1)(r); r.alerts[0].Standing != api.Confirmed || len(r.alerts[0].Without) > 0 {
		r.Errorf("%s is without %v", r.describe(r.alerts[0]), r.alerts[0].Without)
	}
}

// The change at 41 s is moved, which gives its channel a new feed and watch.
func TestADoubtOfALoneSwitchEndsWithItsLook(t *testing.T) {
	s := loneSwitch(tap{-9 * second, 1}, tap{41*second + 157*milli, 2}, tap{55 * second, 3}, tap{58 * second, 1})
	s.befall(2, sim.Clock, -10*minute, 0, 60)
	s.befall(2, sim.Clock, 32*second, 0, 0)
	play(t, s, nil, oneAlertOnAllInput)
}

// The change comes at its own stamp, as if its clock had been put right. The samples after the gap show that it was not.
func TestAChangeInAGapOfAFastClockKeepsItsOffset(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.taps = []rule{tapIsHigh}, []tap{{-5 * second, 1}, {50*second + 214*milli, 3}, {51*second + 213*milli, 1}}
	s.gateways[0].components, s.gateways[0].every = append(s.gateways[0].components, tapComponent), 5*second
	s.befall(0, sim.Clock, -10*minute, 0, 5)
	s.befall(0, sim.Gap, 49*second+468*milli, 7900*milli, 0)
	play(t, s, nil, oneAlertNear(50*second))
}

// Only the last edge can say when it heard the gateway while it was alone. That bears on silences, and on no limit.
func TestALimitLacksNothingForTheArrivalsThatAnEdgeTookAway(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules = []rule{hotOrSilent}
	s.befall(0, sim.Gap, 2*second, 3*second, 0) // It keeps the alert provisional.
	s.trip(rawLimit, 1, 1, 15*second)
	s.add(away(powerOff, 1, 10_000, 20_000), away(powerOff, 2, 10_000, 20_000), fault{kind: powerOff, at: 40 * second, length: never, farm: 1, machine: 3})
	s.befall(0, sim.Clock, 45*second, 0, -40) // Its samples have that time judged again.
	play(t, s, nil, standing(1))
}

// The change is logged just before the notice that its gateway's new name has signs of life.
func TestALateChangeUnderANewNameIsNotAmbiguous(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.rules, s.taps = []rule{whileTapped}, []tap{{-30 * second, 1}, {21 * second, 2}}
	g := &s.gateways[0]
	g.components, g.every, g.renewsAt = append(g.components, tapComponent), 5*second, 22*second
	play(t, s, nil, nil)
}

// Its last flush was never acknowledged, so it sends that again under the new name.
func TestASwitchHoldsThroughANewNameAndAResend(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.rules, s.taps = []rule{whileTapped}, []tap{{-30 * second, 1}}
	g := &s.gateways[0]
	g.components, g.every, g.atMostOnce, g.renewsAt = append(g.components, tapComponent), 5*second, true, 22*second
	s.trip(whileTapped, 1, 1, 35*second)
	s.trip(whileTapped, 1, 1, 50*second)
	play(t, s, nil, completeAlerts(2))
}

// The tap's first value is dated at its arrival, after the change that ended it, and then moved back. Carries have long replaced its void.
func TestAChangeThatWasMovedDoesNotReturnAfterABlackout(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.turbines, s.taps = []rule{whileTapped}, 4, []tap{{-34 * second, 1}}
	s.gateways = []habit{
		{protocol: line, components: []string{"nacelle", "generator", "gearbox", tapComponent}, every: 200 * milli, most: 333, roams: true},
		{protocol: batch, components: []string{"grid", "weather"}},
	}
	s.mishaps = []mishap{{sim.Event{Type: sim.Clock, Farm: 1, At: -10 * minute, Value: 3600}, 1}}
	s.add(away(blackout, 0, 46_000, 51_000))
	s.trip(whileTapped, 1, 0, 70*second)
	play(t, s, nil, standing(4))
}
