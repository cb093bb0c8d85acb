package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestAnyOneEdgeCanFail(t *testing.T) {
	for _, kind := range []faultKind{powerOff, pause, isolate, deaf, mute} {
		for machine := 1; machine <= 3; machine++ {
			t.Run(fmt.Sprint(kind, " ", machine), func(t *testing.T) {
				s := everyRule(10 * second)
				s.add(fault{kind: kind, at: 10*second - 50*milli, length: 20 * second, farm: 1, machine: machine})
				play(t, s, nil, func(r *run) {
					allComplete(r)
					var slowest sample.Time
					for _, h := range r.feeds.alerts {
						slowest = max(slowest, h.atFarm-sample.Time(h.first.Time))
					}
					if r.Logf("the slowest alert took %.3f s", slowest.Seconds()); slowest > 2*second {
						r.Fail()
					}
				})
			})
		}
	}
}

func TestWokenPrimaryIsFenced(t *testing.T) {
	s := small(flapper)
	s.trip(flapper, 1, 0, 2*second) // Every edge has a task that is about to fire.
	s.add(fault{kind: pause, at: 4 * second, length: 9 * second, farm: 1, machine: leader})
	play(t, s, nil, allComplete)
}

func TestMachinesFail(t *testing.T) {
	for name, faults := range map[string][]fault{
		"the leader dies at the peak": {{kind: kill, at: 10*second + 100*milli, length: never, farm: 1, machine: leader}},
		"blackout before":             {{kind: blackout, at: 9 * second, length: 20 * second, farm: 1}},
		"blackout after":              {{kind: blackout, at: 10*second + 300*milli, length: 20 * second, farm: 1}},
		"empty disk":                  {{kind: wipe, at: 12 * second, length: 3 * second, farm: 1, machine: leader}},
		"old disk":                    {{kind: oldDisk, at: 12 * second, length: 3 * second, farm: 1, machine: leader}},
		"slow disk":                   {{kind: slowDisk, at: 8 * second, length: 40 * second, farm: 1, machine: leader, value: 5}},
		"full disk":                   {{kind: fullDisk, at: 8 * second, length: minute, farm: 1, machine: leader}},
		"an edge is replaced": {
			{kind: addEdge, at: 9 * second, farm: 1},
			{kind: retire, at: 12 * second, farm: 1, machine: 1},
			{kind: powerOff, at: 20 * second, length: never, farm: 1, machine: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := everyRule(10 * second)
			s.add(faults...)
			play(t, s, nil, allComplete)
		})
	}
}

func TestDiskStaysFull(t *testing.T) {
	for machine := 1; machine <= 3; machine++ {
		t.Run(fmt.Sprint(machine), func(t *testing.T) {
			s := everyRule(40 * second)
			s.add(fault{kind: fullDisk, at: second, length: 75 * second, farm: 1, machine: machine})
			play(t, s, func(r *run) {
				r.at(75*second, func() {
					r.alerts = r.list(r.groups[0])
					allComplete(r)
				})
			}, nil)
		})
	}
}

func TestAlertsGoOnWithoutQuorum(t *testing.T) {
	s := small(rawLimit)
	s.edges = 4
	s.trip(rawLimit, 1, 0, 10*second)
	s.add(fault{kind: pause, at: 2 * second, length: minute, farm: 1, machine: 3}, fault{kind: pause, at: 2 * second, length: minute, farm: 1, machine: 4})
	play(t, s, func(r *run) {
		r.at(11*second, func() {
			alerts := r.list(r.groups[1])
			if len(alerts) != 3 || alerts[0].State != api.Pending {
				r.Errorf("a second after three anomalies, the farm shows %+v", alerts)
			}
		})
	}, allComplete)
}

func TestShownAlertOutlivesItsMachineAndItsData(t *testing.T) {
	s := small(rawLimit)
	s.trip(rawLimit, 1, 0, 10*second)
	s.events = append(s.events, sim.Event{Type: sim.Death, Farm: 1, At: 12 * second})
	for machine := 1; machine <= 3; machine++ {
		s.add(fault{kind: fullDisk, at: 9 * second, length: 50 * second, farm: 1, machine: machine})
	}
	s.add(fault{kind: powerOff, at: 13 * second, length: never, farm: 1, machine: 1}, fault{kind: kill, at: 13 * second, length: second, farm: 1, machine: 2})
	play(t, s, nil, func(r *run) {
		if len(r.listed) != 3 {
			r.Errorf("%d alerts are left of 3", len(r.listed))
		}
	})
}

func TestSmallFarmRestarts(t *testing.T) {
	for edges := 1; edges <= 2; edges++ {
		t.Run(fmt.Sprint(edges, " edges"), func(t *testing.T) {
			s := everyRule(10 * second)
			s.edges = edges
			s.add(fault{kind: powerOff, at: 10*second + 200*milli, length: 10 * second, farm: 1, machine: 1})
			play(t, s, nil, allComplete)
		})
	}
}

// Edges 1 and 2 have the turbine's samples.
func TestAnEdgeFreezesJustAfterAnotherIsRetired(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.edges, s.rules = 4, []rule{longMean}
	s.trip(longMean, 1, 1, 27*second)
	s.add(fault{kind: retire, at: 67 * second, farm: 1, machine: 2},
		fault{kind: pause, at: 67*second + 200*milli, length: 40 * second, farm: 1, machine: 1})
	play(t, s, nil, nil)
}
