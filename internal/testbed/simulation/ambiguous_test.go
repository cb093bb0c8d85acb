package simulation

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// checkAmbiguous wants a span that a rule lists for that to begin and end at samples whose times may have been a choice or out of step, and each of its turbines to have some.
func (a *audit) checkAmbiguous(farm, rule int, listed api.Ambiguous) {
	span := spanOf(listed.Span)
	var all sample.Spans
	for _, turbine := range listed.Turbines {
		own := a.outOfStep(farm, rule, turbine)
		for _, g := range a.sent.gateways {
			if g.farm == farm && g.turbine == turbine && g.isDatedByFarm() {
				for _, s := range slices.Concat(g.kinds...) {
					own = own.Union(s.choices())
				}
			}
		}
		if all = all.Union(own); !own.Meets(span) {
			a.fail("promise 8, unjudged: farm %d lists turbine %d as ambiguous from %s, and its clocks were right or live there", farm, turbine, a.relative(span))
		}
	}
	if !all.Meets(instant(span.From+1)) || !all.Meets(instant(span.To)) {
		a.fail("promise 8, unjudged: farm %d lists %s as ambiguous, and only %v can be", farm, a.relative(span), all)
	}
}

// choices returns the times that each of its clock's errors would give those samples which were not live: those of a backlog, or near a break.
func (s *sensor) choices() (spans sample.Spans) {
	unproved := 10*second + 2*s.gateway.every // As docs/gateways.md says.
	errors := map[sample.Time]bool{0: true}
	var loose sample.Spans
	all := slices.SortedStableFunc(slices.Values(s.readings), func(x, y *reading) int { return cmp.Compare(x.taken, y.taken) })
	for i, x := range all {
		errors[x.stamp-x.taken] = true
		if i == 0 || !x.follows(all[i-1]) || !x.isPrompt() || s.kind.OnChange {
			loose = loose.Add(sample.Span{From: x.taken - unproved, To: x.taken + unproved})
		}
	}
	for _, x := range all {
		if x.sent == 0 || !loose.Meets(instant(x.taken)) {
			continue
		}
		for ahead := range errors {
			spans = spans.Add(sample.Span{From: x.stamp - ahead - nearEnough, To: min(x.stamp-ahead, cmp.Or(x.acked, never)) + nearEnough})
		}
	}
	return spans
}

// isAmbiguous reports whether a late reading has taken the place of another with its stamp, and its rule says that it may have.
func (s *sensor) isAmbiguous(x *reading, listed []api.Ambiguous) bool {
	isListed := func(l api.Ambiguous) bool {
		return spanOf(l.Span).Has(x.at) && slices.Contains(l.Turbines, s.gateway.turbine)
	}
	isLate := func(x *reading) bool { return x.acked == 0 || x.acked > x.taken+clockTolerance }
	return isLate(x) && slices.ContainsFunc(listed, isListed) && slices.ContainsFunc(s.readings, func(other *reading) bool {
		return isLate(other) && distance(other.stamp, x.stamp) < second && distance(other.taken, x.at) <= nearEnough
	})
}

// exchange has some readings change places in the queue with later ones that have their stamps.
func (f *fieldSender) exchange() {
	for i, x := range f.queue {
		if !f.exchanges.Has(x.taken - f.run.origin) {
			continue
		}
		if n := slices.IndexFunc(f.queue[i+1:], func(y *reading) bool { return y.sensor == x.sensor && y.stamp == x.stamp }); n >= 0 {
			f.queue[i], f.queue[i+1+n] = f.queue[i+1+n], x
		}
	}
}

// A clock steps back 12 s in an outage. The farm gets 3 s of heat, a cool second and 3 s more, and later a hot second with the cool one's stamps.
func TestARuleSaysThatItMayLackAnAlertAcrossAStepBackInBothWorlds(t *testing.T) {
	heat := func(s *script, at, length sample.Time) {
		s.trip(brieflyHeld, 1, 1, at)
		s.events[len(s.events)-1].For = length
	}
	for name, world := range map[string]func(*script){
		"three short faults": func(s *script) {
			heat(s, 22*second, 3*second)
			heat(s, 26*second, 3*second)
			heat(s, 37*second, second)
		},
		"a long one, out of order": func(s *script) {
			heat(s, 22*second, 7*second)
			s.gateways[0].exchanges = sample.Span{From: 25 * second, To: 26 * second}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.rules, s.gateways[0].most = []rule{brieflyHeld}, 100
			s.befall(0, sim.Outage, 15*second, 35*second, 0)
			s.befall(0, sim.Clock, 30*second, 0, -12)
			world(s)
			play(t, s, nil, func(r *run) {
				standing(0)(r)
				for _, group := range r.groups {
					rule, err := group.api.Rule(r.ctx, 1)
					r.check(err)
					got, outage := rule.Coverage.Farms[0].Ambiguous, sample.Span{From: r.origin + 15*second, To: r.origin + 50*second}
					if len(got) != 1 || !strings.Contains(rule.Coverage.Summary, "may lack alerts") {
						r.Fatalf("the coverage has %+v, and says %q", got, rule.Coverage.Summary)
					}
					if span := spanOf(got[0].Span); !span.Has(r.origin+25*second) || !span.Has(r.origin+38*second) || span.Clip(outage) != span {
						r.Errorf("it lists %s", r.relative(span))
					}
				}
			})
		})
	}
}

func TestAStepBackOrAShuffledBacklogAloneIsNotAmbiguous(t *testing.T) {
	for name, change := range map[string]func(*script){
		"a step back": func(s *script) { s.befall(0, sim.Clock, 30*second, 0, -12) },
		"a backlog":   func(s *script) { s.befall(0, sim.Outage, 15*second, 35*second, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(line, anyOrder)
			change(s)
			s.trip(rawLimit, 1, 1, 22*second)
			play(t, s, nil, func(r *run) {
				rule, err := r.groups[1].api.Rule(r.ctx, 1)
				r.check(err)
				if got := rule.Coverage.Farms[0].Ambiguous; got != nil {
					r.Errorf("the coverage has %+v", got)
				}
			})
		})
	}
}
