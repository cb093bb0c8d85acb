package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of machines that answer, and get too little done.

const slowsAt = 33*second + 30*milli

// alertsGoOn raises one on each turbine every 2 s, so that some are raised and some windows end all through a fault at slowsAt.
func alertsGoOn(edges int) *script {
	s := small(flapper)
	s.edges, s.turbines = edges, 2*edges
	for i := range s.turbines {
		s.trip(flapper, 1, 1+i, second+sample.Time(i)*2*second/sample.Time(s.turbines))
		s.events[i].For = 54 * second
	}
	return s
}

// slowest wants every record complete, and limits on how long any alert took to be shown, and any picture.
func slowest(atFarm, atHQ, picture sample.Time) func(*run) {
	return func(r *run) {
		completeAlerts(27 * r.turbines)(r)
		var farm, hq, saved sample.Time
		for _, a := range r.alerts {
			h := r.feeds.alerts[a.ID]
			farm, hq, saved = max(farm, h.atFarm-sample.Time(a.Time)), max(hq, h.atHQ-sample.Time(a.Time)), max(saved, sample.Time(a.Saved)-window(a).To)
		}
		r.Logf("alerts took up to %.3f s at the farm and %.3f s at headquarters, and pictures %.3f s", farm.Seconds(), hq.Seconds(), saved.Seconds())
		if farm > atFarm || hq > atHQ || saved > picture {
			r.Errorf("want %.3f s, %.3f s and %.3f s", atFarm.Seconds(), atHQ.Seconds(), picture.Seconds())
		}
	}
}

const handedOver, viewChanged = "shares of the work have changed", "down=[f1"

// slowFor20 makes a machine slow for 20 s.
func slowFor20(kind faultKind, value float64, farm, machine int) fault {
	return fault{kind: kind, value: value, at: slowsAt, length: 20 * second, farm: farm, machine: machine}
}

// hasRecovered wants every edge back at all its work.
func hasRecovered(r *run) {
	fleet, err := r.groups[1].api.Fleet(r.ctx)
	r.check(err)
	for _, e := range fleet.Farms[0].Edges {
		if e.State != "live" || len(e.Problems) > 0 {
			r.Errorf("%s is %s: %v", e.Name, e.State, e.Problems)
		}
	}
}

func TestASlowEdgeCostsNoMoreThanADeadOne(t *testing.T) {
	for name, c := range map[string]struct {
		fault
		edges int
	}{
		"the leader's processor": {slowFor20(slowProcessor, 0.015, 1, leader), 3},
		"the leader's network":   {slowFor20(slowNetwork, 1.5e5, 1, leader), 3},
		"the leader's disk":      {slowFor20(slowDisk, 1.5, 1, leader), 3},
		"the deputy's processor": {slowFor20(slowProcessor, 0.015, 1, 0), 5},
	} {
		t.Run(name, func(t *testing.T) {
			s := alertsGoOn(c.edges)
			s.add(c.fault)
			play(t, s, func(r *run) {
				if c.machine != leader {
					r.strikeWhoever(0, r.groups[1].deputy)
				}
				r.at(slowsAt+5*second, func() {
					fleet, err := r.groups[0].api.Fleet(r.ctx)
					if r.check(err); fleet.Farms[0].Edges[r.faults[0].machine-1].Leader {
						r.Error("the slow edge leads")
					}
				})
				r.at(slowsAt+3*minute, func() { hasRecovered(r) })
			}, slowest(2*second, handover, handover))
		})
	}
}

func TestASlowMachineAtHeadquartersCostsNoMoreThanADeadOne(t *testing.T) {
	for _, f := range []fault{slowFor20(slowProcessor, 0.06, 0, 1), slowFor20(slowNetwork, 5e4, 0, 1)} {
		t.Run(string(f.kind), func(t *testing.T) {
			s := alertsGoOn(3)
			s.hq = 3
			s.add(f)
			play(t, s, nil, slowest(second, handover, handover))
		})
	}
}

func TestNothingMovesWhileAllEdgesAreSlow(t *testing.T) {
	s := alertsGoOn(3)
	s.add(slowFor20(overload, 0.015, 1, 0))
	play(t, s, nil, func(r *run) {
		if completeAlerts(27 * r.turbines)(r); r.logged(handedOver)+r.logged(viewChanged) > 0 {
			r.Errorf("work was handed over %d times, and edges dropped %d times", r.logged(handedOver), r.logged(viewChanged))
		}
	})
}

// Its network is quick enough for no work, so only work shows that it is still slow.
func TestAnEdgeThatStaysSlowIsTriedEverMoreSeldom(t *testing.T) {
	s := alertsGoOn(3)
	s.add(fault{kind: slowNetwork, value: 1.5e5, at: 5 * second, length: 5 * minute, farm: 1, machine: 3})
	play(t, s, nil, func(r *run) {
		if spells := r.logged("at=f1-edge-1 eighths_given_up=map[f1-edge-3:8]"); spells < 2 || spells > 5 {
			r.Errorf("it gave up its work %d times in five minutes", spells)
		}
	})
}

// The gateway reaches only the third edge, which loses its disk, and then none until 280 s. Another edge's network is slow until 226 s.
func TestAGapIsNotPutDownToEdgesThatHaveLongBeenBack(t *testing.T) {
	s := small(rawLimit)
	s.turbines, s.edges, s.hz = 1, 5, 2
	s.gateways = []habit{{protocol: line, components: []string{"nacelle", "grid"}, every: 500 * milli}}
	s.trip(rawLimit, 1, 1, 38*second)
	s.befall(0, sim.Silence, 44*second, 4*minute, 0)
	s.add(away(isolate, 3, 35_000, 45_000), away(wipe, 3, 44_900, 45_900))
	s.add(fault{kind: slowNetwork, value: 2e4, at: 46 * second, length: 3 * minute, farm: 1, machine: 2})
	play(t, s, func(r *run) {
		r.at(226*second+milli, r.net.Drain)
		for i, from := range []sample.Time{0, 0, 44 * second, 0, 0} {
			r.at(from, func() { r.at(280*second, r.cut(gatewayAddr(1, 1, 1), r.groups[1].machines[i].addr())) })
		}
	}, nil)
}
