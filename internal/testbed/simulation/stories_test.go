package simulation

import (
	"flag"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Every story gets the whole audit. What follows play is only what is stricter than that.

var long = flag.Bool("long", false, "play the stories that last for hours at their full length")

func quickOrLong(quick, full sample.Time) sample.Time {
	if *long {
		return full
	}
	return quick
}

func allComplete(r *run) {
	if len(r.alerts) == 0 {
		r.Error("there is no alert")
	}
	for _, a := range r.alerts {
		if a.State != api.Complete {
			r.Errorf("%s is %s: %+v", r.describe(a), a.State, r.picture(a).Missing)
		}
	}
}

func completeAlerts(count int) func(*run) {
	return func(r *run) {
		allComplete(r)
		standing(count)(r)
	}
}

// partialFor wants one alert, which lacks raw samples for one of some reasons only.
func partialFor(reasons ...string) func(*run) {
	return func(r *run) {
		if len(r.alerts) != 1 || r.alerts[0].State != api.Partial {
			r.Fatalf("want one partial alert, got %+v", r.alerts)
		}
		for _, m := range r.picture(r.alerts[0]).Missing {
			if m.Stream.Step == 0 && !slices.Contains(reasons, r.asSilence(m).Reason) {
				r.Errorf("%v lacks samples for the reason %s", m.Stream, m.Reason)
			}
		}
	}
}

func (r *run) picture(a api.Alert) api.Picture {
	p, err := r.groups[0].api.Picture(r.ctx, a.ID, 0)
	r.check(err)
	return p
}

func (r *run) list(g *group) []api.Alert {
	alerts, err := g.api.Alerts(r.ctx, client.AlertSearch{})
	r.check(err)
	return alerts
}

func (r *run) clearedByHand() []api.Alert {
	return slices.DeleteFunc(slices.Clone(r.alerts), func(a api.Alert) bool { return a.ClearedBy != operator })
}

func (r *run) snapshots() int {
	ids := map[string]bool{}
	for _, a := range r.alerts {
		ids[a.Snapshot] = true
	}
	return len(ids)
}

// everyRule trips each kind of rule at about the same time.
func everyRule(at sample.Time) *script {
	s := small(rawLimit, rolling, twoInputs, acrossTurbines, storm)
	s.trip(rawLimit, 1, 1, at)
	s.trip(rolling, 1, 2, at-6*second)
	s.trip(twoInputs, 1, 3, at-second)
	s.trip(acrossTurbines, 1, 1, at-500*milli)
	s.trip(storm, 1, 0, at)
	return s
}

func TestSecondStormDuringUpload(t *testing.T) {
	s := small(storm)
	s.farms = 2
	for farm := 1; farm <= 2; farm++ {
		s.trip(storm, farm, 0, 10*second)
		s.trip(storm, farm, 0, 25*second)
		s.add(fault{kind: linkFade, at: second, length: minute, farm: farm, value: 5e4})
	}
	play(t, s, nil, func(r *run) {
		if allComplete(r); len(r.alerts) != 36 || r.snapshots() != 4 {
			r.Errorf("two storms on two farms made %d alerts in %d snapshots", len(r.alerts), r.snapshots())
		}
	})
}

func TestFlappingSensor(t *testing.T) {
	length := quickOrLong(2*minute, sample.Hour)
	s := small(flapper)
	s.turbines = 1
	s.trip(flapper, 1, 1, second)
	s.events[0].For = length
	play(t, s, nil, func(r *run) {
		if allComplete(r); len(r.alerts) != int(length/flapper.anomaly.Period) {
			r.Errorf("%d alerts", len(r.alerts))
		}
	})
}

func TestSourcesFail(t *testing.T) {
	for name, c := range map[string]struct {
		sim.Event
		check func(*run)
	}{
		"reboot":             {sim.Event{Type: sim.Reboot, At: 25 * second, For: 5 * second}, partialFor("source_silent", "source_restarted")},
		"gap":                {sim.Event{Type: sim.Gap, At: 25 * second, For: second}, partialFor("sequence_gap")},
		"death":              {sim.Event{Type: sim.Death, At: 14 * second}, partialFor("source_silent")},
		"two-minute replay":  {sim.Event{Type: sim.Outage, At: second, For: 2 * minute}, allComplete},
		"clock is hours off": {sim.Event{Type: sim.Clock, At: -10 * minute, Value: 3 * 3600}, allComplete},
		"clock steps":        {sim.Event{Type: sim.Clock, At: 8 * second, Value: -3600}, allComplete},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(rolling)
			s.trip(rolling, 1, 1, 5*second)
			c.Farm, c.Turbine = 1, 1
			s.events = append(s.events, c.Event)
			play(t, s, nil, c.check)
		})
	}
}

func TestAlertOnANewFarm(t *testing.T) {
	s := small(rawLimit)
	s.fresh = true
	s.trip(rawLimit, 1, 1, second)
	play(t, s, nil, partialFor("source_silent"))
}

func TestEditsInMidSnapshot(t *testing.T) {
	s := everyRule(10 * second)
	s.add(fault{kind: editRule, at: 9 * second, rule: 2}, fault{kind: editCatalog, at: 11 * second}, fault{kind: editRule, at: 30 * second, rule: 4})
	s.add(fault{kind: changeRule, at: 20 * second, rule: 3})
	play(t, s, nil, func(r *run) {
		if rule, err := r.groups[1].api.Rule(r.ctx, 2); err != nil || rule.Version != 3 {
			r.Errorf("the farm runs %+v, %v", rule, err)
		}
		allComplete(r)
	})
}

func TestEditsThatEndARule(t *testing.T) {
	for name, after := range map[string]sample.Time{"the rule first": 5 * milli, "the catalogue first": -5 * milli} {
		t.Run(name, func(t *testing.T) {
			s := small(rolling, storm)
			s.trip(rolling, 1, 3, second)
			s.trip(storm, 1, 0, 8*second)
			s.add(fault{kind: changeRule, at: 12 * second, rule: 1, text: "read gearbox temps | rolling max 2s | alert if above 150"})
			play(t, s, func(r *run) { r.at(12*second+after, r.addTurbine) }, func(r *run) {
				if allComplete(r); slices.ContainsFunc(r.alerts, func(a api.Alert) bool { return a.Active || a.RuleVersion != 1 }) {
					r.Errorf("got %+v", r.alerts)
				}
			})
		})
	}
}

func (r *run) addTurbine() {
	hq := r.groups[0].api
	cat, err := hq.Catalog(r.ctx)
	r.check(err)
	cat.Farms[0].Turbines = append(cat.Farms[0].Turbines, catalog.Turbine{ID: r.turbines + 1, Feeder: 1})
	_, err = hq.SetCatalog(r.ctx, cat)
	r.check(err)
}

// The other member has long been back, and must not end the episode by itself.
func TestMemberThatTurnsBadEndsNoEpisode(t *testing.T) {
	s := small(twoComponents)
	s.trip(twoComponents, 1, 1, 5*second)
	s.trip(twoComponents, 1, 1, 11*second)
	s.mishaps = []mishap{{Event: sim.Event{Type: badQuality, Farm: 1, Kind: "nacelle temp", At: 8 * second, For: second}}}
	play(t, s, nil, completeAlerts(1))
}

// The member's first good sample is hot, and comes before the tick that would call the roll.
func TestMemberThatReturnsHotRepeatsNoAlert(t *testing.T) {
	s := small(twoComponents)
	s.trip(twoComponents, 1, 1, 5*second)
	s.trip(twoComponents, 1, 1, 8500*milli)
	s.mishaps = []mishap{{Event: sim.Event{Type: badQuality, Farm: 1, Kind: "nacelle temp", At: 8 * second, For: second}}}
	play(t, s, nil, completeAlerts(1))
}

func TestClearByHandRaisesAgain(t *testing.T) {
	s := small(rolling)
	s.trip(rolling, 1, 1, second)
	s.add(fault{kind: clearByHand, at: 13 * second, farm: 1})
	play(t, s, nil, func(r *run) {
		if allComplete(r); len(r.alerts) != 2 || len(r.clearedByHand()) != 1 {
			r.Errorf("got %+v", r.alerts)
		}
	})
}

func TestClearByHandKeepsTheSealsOfAFullOutbox(t *testing.T) {
	s := small(rolling)
	s.holdMB, s.outboxMB = new(int64(0)), new(int64(0))
	s.trip(rolling, 1, 1, 20*second)
	s.add(fault{kind: clearByHand, at: 42 * second, farm: 1})
	play(t, s, nil, allComplete)
}

func TestClearByHandHidesNothingFromALaggingRule(t *testing.T) {
	s := small(flapper)
	s.trip(flapper, 1, 1, second)
	s.add(fault{kind: stallRule, at: 3500 * milli, length: 20 * second, farm: 1}, fault{kind: clearByHand, at: 11500 * milli, farm: 1})
	play(t, s, nil, func(r *run) {
		if allComplete(r); len(r.alerts) != 10 || len(r.clearedByHand()) != 1 {
			r.Errorf("%d alerts, of which %d were cleared by hand", len(r.alerts), len(r.clearedByHand()))
		}
	})
}
