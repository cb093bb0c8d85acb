package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Each seed takes some rules from some turbines, by dead sensors, shelves, gates and scopes. It asks what is watched, and then
// gives every turbine every rule's fault. A turbine must have been called watched if, and only if, one of those rings.
func TestATurbineIsCalledWatchedJustIfAFaultThereRings(t *testing.T) {
	for seed := uint64(1); seed <= 24; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const askedAt, faultsAt = 35 * second, 36 * second
			s, shelves := drawUnwatched(seed)
			for turbine := 1; turbine <= s.turbines; turbine++ {
				for _, rule := range s.rules {
					s.trip(rule, 1, turbine, faultsAt)
				}
			}
			var told []toldWatched
			play(t, s, func(r *run) {
				r.at(second, func() {
					for _, shelf := range shelves {
						shelf.Reason, shelf.Until = "crew", api.Time(sample.Now()+sample.Hour)
						_, err := r.groups[0].api.Shelve(r.ctx, shelf)
						r.check(err)
					}
				})
				r.at(askedAt, func() { told = []toldWatched{r.askWatched(r.groups[0]), r.askWatched(r.groups[1])} })
			}, func(r *run) {
				for turbine := 1; turbine <= s.turbines; turbine++ {
					r.checkWatched(told, turbine)
				}
				rang := slices.ContainsFunc(r.alerts, func(a api.Alert) bool { return !a.Shelved })
				for _, one := range told {
					hasBanner := slices.ContainsFunc(one.handover.Outages, func(o api.Outage) bool { return o.Level == api.OutageStopped })
					if hasBanner && rang || !hasBanner && !rang && one.farm.BlindTurbines != nil {
						r.Errorf("whether anything rang is %t, and the outages were %+v", rang, one.handover.Outages)
					}
				}
			})
		})
	}
}

func drawUnwatched(seed uint64) (s *script, shelves []api.Shelf) {
	rng := rand.New(rand.NewPCG(seed, 76))
	s = small()
	s.seed, s.turbines = seed, 4
	for _, kind := range []string{"nacelle temp", "slip ring temp", "gearbox oil temp"}[:1+rng.IntN(3)] {
		text := "read " + kind + []string{"", "", " | rolling mean 2s", " | only while wind speed below 90 m/s"}[rng.IntN(4)] + " | alert if above 150"
		s.rules = append(s.rules, rule{kind, text + []string{"", "", " | only turbines 1-3"}[rng.IntN(3)], sim.Event{Type: sim.Step, Kind: kind, Value: 190, For: 5 * second}})
		if rng.IntN(3) == 0 {
			shelves = append(shelves, api.Shelf{Farm: 1, Turbine: rng.IntN(s.turbines + 1), Rule: len(s.rules)})
		}
	}
	for turbine := range s.turbines + 1 { // Zero is all of them.
		for _, kind := range []string{"nacelle temp", "slip ring temp", "gearbox oil temp", "wind speed"} {
			if rng.IntN(4) == 0 {
				s.events = append(s.events, sim.Event{Type: sim.Gap, Farm: 1, Turbine: turbine, Kind: kind, At: 2 * second, For: 50 * second})
			}
		}
	}
	if rng.IntN(4) == 0 {
		s.events = append(s.events, sim.Event{Type: sim.Death, Farm: 1, Turbine: 1 + rng.IntN(s.turbines), At: 3 * second})
	}
	if rng.IntN(4) == 0 {
		s.add(fault{kind: kill, at: 4 * second, length: 60 * second, farm: 1, machine: 1 + rng.IntN(s.edges)})
	}
	return s, shelves
}

// toldWatched is what one machine said.
type toldWatched struct {
	farm     api.Farm
	handover api.Handover
}

func (r *run) askWatched(g *group) toldWatched {
	fleet, err := g.api.Fleet(r.ctx)
	r.check(err)
	handover, err := g.api.Handover(r.ctx, 0)
	r.check(err)
	return toldWatched{fleet.Farms[0], handover}
}

func (r *run) checkWatched(told []toldWatched, turbine int) {
	var rang []int
	for i := range r.alerts {
		if a := &r.alerts[i]; a.Turbine == turbine && !a.Shelved {
			rang = append(rang, a.Rule)
		}
	}
	for _, one := range told {
		f := &one.farm
		onFleet := f.Alerting == api.AlertingYes && !slices.Contains(slices.Concat(f.UncoveredTurbines, f.ShelvedTurbines, f.BlindTurbines), turbine)
		// lacks reports whether the handover says that a rule, or with zero every rule, doesn't watch the turbine.
		lacks := func(rule int) bool {
			return slices.ContainsFunc(one.handover.Unwatched, func(u api.Unwatched) bool {
				isOfRule := u.Rules == nil || slices.ContainsFunc(u.Rules, func(name api.RuleName) bool { return name.ID == rule })
				return isOfRule && (u.Turbines == nil || slices.Contains(u.Turbines, turbine))
			})
		}
		if onFleet != (rang != nil) || lacks(0) != (rang == nil) {
			r.Errorf("on turbine %d, the rules %v rang. The fleet had %+v, and the handover %+v", turbine, rang, f, one.handover.Unwatched)
		}
		for i, rule := range r.rules {
			if slices.Contains(r.planOf(rule.text).Watched(r.whole, 1), turbine) && lacks(i+1) == slices.Contains(rang, i+1) {
				r.Errorf("on turbine %d, the rules %v rang. That doesn't fit what the handover had of rule %d: %+v", turbine, rang, i+1, one.handover.Unwatched)
			}
		}
	}
}
