package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// predatedFrom wants the first rule's coverage, at headquarters and at the farm, to say that it has not judged samples dated at some time.
func predatedFrom(dated sample.Time) func(*run) {
	return func(r *run) {
		standing(0)(r)
		for _, group := range r.groups {
			rule, err := group.api.Rule(r.ctx, 1)
			r.check(err)
			got := rule.Coverage.Farms[0].Predated
			if got == nil || !spanOf(got.Span).Has(r.origin+dated) || !slices.Equal(got.Turbines, []int{1}) || !strings.Contains(rule.Coverage.Summary, "not judged") {
				r.Errorf("the coverage has %+v, and says %q", got, rule.Coverage.Summary)
			}
		}
	}
}

// The farm gets a fault's samples 10 s after the rule began, dated 50 s before. In one world the rule was running at the fault, and in the other not.
func TestNewRuleSaysThatItHasNotJudgedPredatedSamplesInBothWorlds(t *testing.T) {
	t.Run("a slow clock", func(t *testing.T) {
		s := loneTurbine(line, oldestFirst)
		s.befall(0, sim.Clock, -10*minute, 0, -60)
		s.trip(rawLimit, 1, 1, 10*second)
		play(t, s, nil, predatedFrom(-50*second))
	})
	t.Run("a delay", func(t *testing.T) {
		s := loneTurbine(line, oldestFirst)
		s.gateways[0].holds = minute
		s.trip(rawLimit, 1, 1, -50*second)
		play(t, s, nil, predatedFrom(-50*second))
	})
}

func TestNewRuleSaysThatItHasNotJudgedAPredatedPulse(t *testing.T) {
	s := small(tapIsHigh)
	s.turbines, s.taps = 1, []tap{{-minute, 1}, {10 * second, 3}, {12 * second, 1}}
	s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components, steady: true}}
	s.befall(0, sim.Clock, -10*minute, 0, -3600)
	play(t, s, nil, predatedFrom(11500*milli-sample.Hour))
}

func TestOrdinaryDelaysPredateNoRule(t *testing.T) {
	for name, change := range map[string]func(*script){
		"flushes": func(s *script) { s.gateways[0].every, s.gateways[0].most = 10*second, 137 },
		"flushes newest first": func(s *script) {
			s.gateways[0].every, s.gateways[0].most, s.gateways[0].backlog = 10*second, 137, newestFirst
		},
		"a backlog":     func(s *script) { s.befall(0, sim.Outage, -20*second, 50*second, 0) },
		"a second slow": func(s *script) { s.befall(0, sim.Clock, -10*minute, 0, -1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			change(s)
			s.trip(rawLimit, 1, 1, 10*second)
			play(t, s, nil, func(r *run) {
				standing(1)(r)
				rule, err := r.groups[1].api.Rule(r.ctx, 1)
				r.check(err)
				if got := rule.Coverage.Farms[0].Predated; got != nil {
					r.Errorf("the coverage has %+v", got)
				}
			})
		})
	}
}

func TestARuleSaysThatItHasNotJudgedAPulseAfterAStepBack(t *testing.T) {
	s := small(tapIsHigh)
	s.turbines, s.taps = 1, []tap{{-minute, 1}, {10 * second, 2}, {30 * second, 3}, {32 * second, 1}}
	s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components, steady: true}}
	s.befall(0, sim.Clock, 5*second, 0, -3600)
	play(t, s, nil, predatedFrom(31500*milli-sample.Hour))
}

// slowPulse has a switch whose clock is 40 s slow go high at 12 s, and back at some time.
func slowPulse(ends sample.Time) *script {
	s := small(tapIsHigh)
	s.turbines, s.taps = 1, []tap{{-minute, 1}, {12 * second, 3}, {ends, 1}}
	s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components, steady: true}}
	s.befall(0, sim.Clock, -10*minute, 0, -40)
	return s
}

func TestAPredatedPulseIsListedFromItsStart(t *testing.T) {
	play(t, slowPulse(18*second), nil, predatedFrom(-27500*milli))
}

func TestAPredatedValueThatStillHoldsAlertsAsItsRuleBegins(t *testing.T) {
	play(t, slowPulse(45*second), nil, func(r *run) {
		standing(1)(r)
		late := r.alerts[0]
		late.Time += api.Time(2 * second)
		r.sent.mu.Lock()
		defer r.sent.mu.Unlock()
		a := r.newAudit()
		a.began[[2]int{1, 1}] = sample.Time(r.alerts[0].Time)
		if a.checkTrueAlerts(1, 1, []api.Alert{late}); len(a.violations) == 0 {
			r.Errorf("the checks pass that alert if it is 2 s later")
		}
	})
}
