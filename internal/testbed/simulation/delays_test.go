package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// outOfStep returns the times at which a turbine's input to a rule was late, if the rule has others to go with it.
func (a *audit) outOfStep(farm, rule, turbine int) (spans sample.Spans) {
	inputs := a.inputs(a.offline(farm, a.textOf(rule), nil).Rule, api.Key{Turbine: turbine})
	for _, s := range inputs {
		isOther := func(other *sensor) bool { return other.gateway != s.gateway }
		if s.gateway.turbine != turbine || s.gateway.protocol == batch || !slices.ContainsFunc(inputs, isOther) {
			continue
		}
		for _, x := range s.readings {
			if dated := min(x.stamp, x.at); x.sent != 0 && (x.acked == 0 || x.acked > dated+clockTolerance) {
				spans.Put(sample.Span{From: dated - nearEnough, To: max(x.sent, x.acked) + nearEnough})
			}
		}
	}
	return spans
}

func (r *run) firstCoverage() api.FarmCoverage {
	rule, err := r.groups[1].api.Rule(r.ctx, 1)
	r.check(err)
	return rule.Coverage.Farms[0]
}

// slowOrLate plays a story twice. Its first gateway's clock is some seconds slow, or its samples are held for as long.
func slowOrLate(t *testing.T, seconds float64, script func() *script, story func(*testing.T, *script)) {
	t.Run(fmt.Sprint(seconds, " s slow"), func(t *testing.T) {
		s := script()
		s.befall(0, sim.Clock, -10*minute, 0, -seconds)
		story(t, s)
	})
	t.Run(fmt.Sprint(seconds, " s late"), func(t *testing.T) {
		s := script()
		s.gateways[0].holds = sample.Time(seconds) * second
		story(t, s)
	})
}

var manualLimit = rule{"manual", "read nacelle temp | critical if above 70 | clear manually | snapshot only power",
	sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 70, For: 3 * second}}

func TestASlowClocksFaultJustAfterAClearByHandRings(t *testing.T) {
	for _, slow := range []float64{15, 40} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			s := small(manualLimit)
			s.turbines, s.gateways = 1, loneTurbine(line, oldestFirst).gateways
			s.befall(0, sim.Clock, -10*minute, 0, -slow)
			s.trip(manualLimit, 1, 1, 45*second)
			s.add(fault{kind: clearByHand, at: 60 * second, farm: 1})
			s.trip(manualLimit, 1, 1, 65*second)
			play(t, s, nil, func(r *run) {
				standing(2)(r)
				if got := r.firstCoverage().Predated; got != nil && spanOf(got.Span).To > r.origin {
					r.Errorf("the coverage has %+v", got)
				}
			})
		})
	}
}

func TestCoverageSaysThatSamplesComeLateInBothWorlds(t *testing.T) {
	slowOrLate(t, 60, func() *script { return loneTurbine(line, oldestFirst) }, func(t *testing.T, s *script) {
		s.trip(rawLimit, 1, 1, 70*second)
		play(t, s, func(r *run) {
			r.at(80*second, func() {
				if got := r.firstCoverage().Blind; len(got) != 1 || !strings.Contains(got[0].Reason, "after their times") {
					r.Errorf("it is blind as %+v", got)
				}
			})
		}, standing(1))
	})
}

func TestInputsThatAreOutOfStepAreAmbiguousInBothWorlds(t *testing.T) {
	gated := rule{"gated", "read nacelle temp | only while power above -1000000 | alert if above 70 | snapshot only power", rawLimit.anomaly}
	for _, isApart := range []bool{true, false} {
		slowOrLate(t, 10, func() *script {
			s := small(gated)
			s.turbines, s.gateways = 1, loneTurbine(line, oldestFirst).gateways
			if isApart {
				s.gateways[0].components = components[4:]
				s.gateways = append(s.gateways, habit{protocol: line, components: components[:4], steady: true})
			}
			s.trip(gated, 1, 1, 30*second)
			return s
		}, func(t *testing.T, s *script) {
			play(t, s, nil, func(r *run) {
				if got := r.firstCoverage().Ambiguous; isApart != (len(got) > 0) || isApart && !spanOf(got[0].Span).Has(r.origin+10*second) {
					r.Errorf("the coverage has %+v", got)
				}
			})
		})
	}
}

func TestASlowGateBackdatesNoClearByHand(t *testing.T) {
	gated := rule{"gated", "read nacelle temp | only while power above -1000000 | critical if above 70 | clear manually | snapshot only power", manualLimit.anomaly}
	gated.anomaly.For = 10 * second
	s := small(gated)
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: components[:4]}, {protocol: line, components: components[4:], steady: true}}
	s.befall(0, sim.Clock, -10*minute, 0, -15)
	s.trip(gated, 1, 1, 30*second)
	s.add(fault{kind: clearByHand, at: 50 * second, farm: 1})
	play(t, s, nil, standing(1))
}

// gateShutsAfterAFault has a switch on a gateway of its own, which shuts a gate 3 s after a fault has begun.
func gateShutsAfterAFault() *script {
	s := small(whileTapped)
	s.turbines, s.taps = 1, []tap{{-minute, 1}, {33 * second, 0}}
	s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components, steady: true}}
	s.trip(whileTapped, 1, 1, 30*second)
	return s
}

// The change is stamped 28 s, and comes at 33 s.
func TestASwitchsLateChangeIsAmbiguousInTheRuleThatItGates(t *testing.T) {
	isListed := func(r *run) {
		if got := r.firstCoverage().Ambiguous; len(got) != 1 || !spanOf(got[0].Span).Has(r.origin+30*second) {
			r.Errorf("the coverage has %+v", got)
		}
	}
	t.Run("a slow clock", func(t *testing.T) {
		s := gateShutsAfterAFault()
		s.befall(0, sim.Clock, -10*minute, 0, -5)
		play(t, s, nil, isListed)
	})
	t.Run("a delay", func(t *testing.T) {
		s := gateShutsAfterAFault()
		s.taps = []tap{{-minute - 5*second, 1}, {28 * second, 0}}
		s.gateways[0].mislays, s.gateways[0].findsAt = sample.Span{From: 27 * second, To: 29 * second}, 33*second
		play(t, s, nil, isListed)
	})
}
