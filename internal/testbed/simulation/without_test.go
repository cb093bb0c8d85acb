package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Promise 8: the input that an alert says it was judged without is truly missing, and only its coming withdraws a confirmed alert.

// checkWithout wants a cause for each hole that an alert still names, once every fault has healed.
func (a *audit) checkWithout(alert api.Alert) {
	if alert.SilentSince != 0 && a.lacksAnEdge(alert.Farm) { // That edge may have heard the source.
		return
	}
	var lacksSome bool
	for _, hole := range alert.Without {
		span, named := spanOf(hole.Span), a.sensorsNamed(alert.Farm, hole)
		switch {
		case hole.Unsure != "":
		case len(named) == 0 || slices.ContainsFunc(named, func(s *sensor) bool { return a.mayLack(s, span) }):
			lacksSome = true
		case !slices.ContainsFunc(named, (*sensor).staysUnproved):
			a.fail("promise 8, without: %s names turbine %d's %s from %s, and the farm has all of that", a.describe(alert), hole.Turbine, named[0].kind.Name, a.relative(span))
		}
	}
	if !lacksSome && strings.Contains(alert.StandingReason, "did not come") {
		a.fail("promise 8, without: %s says that some input did not come, and all did", a.describe(alert))
	}
}

// staysUnproved reports whether a field sensor can't show that its clock is right, since it has died or that is still slow.
func (s *sensor) staysUnproved() bool {
	n := len(s.readings)
	return s.gateway.protocol != batch && n > 0 && (s.readings[n-1].at < s.readings[n-1].taken-second || len(s.gateway.during(sim.Death)) > 0)
}

func (a *audit) sensorsNamed(farm int, hole api.Skip) (named []*sensor) {
	for n := 1; ; n++ {
		s := a.sent.sensors[api.Stream{Farm: farm, Key: api.Key{Turbine: hole.Turbine, Kind: hole.Kind, Sensor: n}}]
		if s == nil {
			return named
		}
		named = append(named, s)
	}
}

// mayLack reports whether the farm may be without some of a sensor's samples of a span.
func (a *audit) mayLack(s *sensor, span sample.Span) bool {
	if isZero(a.holdMB) || a.wentWithItsDisks(s.Stream, span) || s.liesBetweenRoundedTimes(span) {
		return true
	}
	return a.untrueOfTheSource("source_silent", s, span) == ""
}

// gotWhatItLacked reports whether some of the input came that an alert named, each time that it was shown as confirmed.
// Samples that the farm dates may move into a hole, or out of it.
func (a *audit) gotWhatItLacked(h *history) bool {
	a.sent.mu.Lock()
	defer a.sent.mu.Unlock()
	came := func(hole api.Skip) bool {
		return slices.ContainsFunc(a.sensorsNamed(h.first.Farm, hole), func(s *sensor) bool {
			return s.gateway.isDatedByFarm() || slices.ContainsFunc(slices.Concat(s.readings, s.restatements), func(x *reading) bool {
				return x.sent != 0 && spanOf(hole.Span).Clip(instant(x.at).Hull(instant(x.stamp))).Len() > 0
			})
		})
	}
	return !slices.ContainsFunc(h.confirmedWithout, func(holes []api.Skip) bool { return !slices.ContainsFunc(holes, came) })
}

// The sensor's gap puts its times in doubt, and the edge that watches them loses its power before they are proved.
func TestADoubtOfAClockDoesNotOutliveItsEdge(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Silence, 10*second, 5*second, 0)
	s.trip(rawLimit, 1, 1, 50*second)
	s.add(away(powerOff, 1, 18_000, 25_000))
	play(t, s, nil, func(r *run) {
		standing(1)(r)
		if a := r.alerts[0]; a.Standing != api.Confirmed || len(a.Without) > 0 {
			r.Errorf("%s is without %v: %s", r.describe(a), a.Without, a.StandingReason)
		}
	})
}

// The backlog's last reviews begin after the alert, while its new word still waits for the source's times to be proved.
func TestAnActiveAlertNamesNoHoleThatABacklogHasFilled(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.sync = []rule{hotOrSilent}, 200*time.Millisecond
	s.gateways[0].every, s.gateways[0].most = 5*second, 1000
	s.befall(0, sim.Outage, 25*second+500*milli, 70*second, 0)
	play(t, s, func(r *run) { r.at(150*second, func() {}) }, func(r *run) {
		if standing(1)(r); len(r.alerts[0].Without) > 0 {
			r.Errorf("%s is without %v", r.describe(r.alerts[0]), r.alerts[0].Without)
		}
	})
}

func TestASilenceThatAnImportFallsInNamesNoMissingInput(t *testing.T) {
	s := small(rule{name: "silent", text: "read nacelle temp | alert if silent for 20s"})
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: components}}
	s.befall(0, sim.Silence, 10*second, 30*second, 0)
	alerts := 0
	playWithImports(t, s, widenRanges, []sample.Time{20 * second}, func(r *run, a api.Alert) {
		if alerts++; len(a.Without) > 0 {
			r.Errorf("%s is without %v", r.describe(a), a.Without)
		}
	})
	if alerts != 1 {
		t.Errorf("it has %d alerts", alerts)
	}
}
