package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// These are stories of a ledger that has a leader, and yet no majority of sound edges.

// countFromLeader renumbers the faults' machines, so that 1 is the edge after the one that leads at the origin.
func countFromLeader(r *run) {
	g := r.groups[1]
	leads := slices.Index(g.machines, g.leader.Load())
	for i := range r.faults {
		r.faults[i].machine = (leads+r.faults[i].machine)%len(g.machines) + 1
	}
}

func TestADeadEdgeLosesItsTurbinesWhateverAilsTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		edges int
		first fault
	}{
		"full disk":   {3, fault{kind: fullDisk}},
		"hung disk":   {3, fault{kind: slowDisk, value: 50}},
		"slow disk":   {3, fault{kind: slowDisk, value: 3}},
		"broken path": {4, fault{kind: cutPair}},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.edges, s.turbines = c.edges, c.edges
			c.first.at, c.first.length, c.first.farm, c.first.machine = 2*second, 48*second, 1, 1
			s.add(c.first, fault{kind: kill, at: 25 * second, length: 25 * second, farm: 1, machine: c.edges - 1})
			s.trip(rawLimit, 1, 0, 30*second)
			play(t, s, func(r *run) {
				if countFromLeader(r); c.first.kind == fullDisk {
					r.keepFull(r.groups[1].machines[r.faults[0].machine-1], 3*second, 20*second)
				}
			}, func(r *run) {
				completeAlerts(s.turbines)(r)
				r.wantShownWithin(2 * second)
			})
		})
	}
}

// keepFull takes the room that a machine makes by giving up its reserves.
func (r *run) keepFull(m *machine, from, to sample.Time) {
	for at := from; at < to; at += second {
		r.at(at, func() { m.disk.SetFree(0) })
	}
}

func TestEdgesThatRestartOnFullDisksGoOnAlerting(t *testing.T) {
	for name, edges := range map[string]int{"one": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			const freed = 50 * second
			s := small(rawLimit, silent)
			s.edges = edges
			for machine := 1; machine <= edges; machine++ {
				s.add(fault{kind: fullDisk, at: 11900 * milli, length: freed - 11900*milli, farm: 1, machine: machine})
			}
			s.add(fault{kind: blackout, at: 12 * second, length: second, farm: 1})
			s.trip(rawLimit, 1, 0, 30*second)
			play(t, s, func(r *run) {
				for _, m := range r.groups[1].machines {
					r.keepFull(m, 12500*milli, 25*second)
					r.at(freed, func() { m.disk.SetFree(memdisk.Capacity) })
				}
			}, func(r *run) {
				standing(3)(r)
				r.wantShownWithin(2 * second)
			})
		})
	}
}

func TestHeadquartersNamesAHungDisk(t *testing.T) {
	for name, edges := range map[string]int{"one": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.edges, s.turbines = edges, 1
			s.add(fault{kind: slowDisk, at: 2 * second, length: 30 * second, farm: 1, machine: 1, value: 30})
			play(t, s, func(r *run) {
				countFromLeader(r)
				r.at(25*second, func() {
					fleet, err := r.groups[0].api.Fleet(r.ctx)
					r.check(err)
					if edge := fleet.Farms[0].Edges[r.faults[0].machine-1]; !strings.Contains(strings.Join(edge.Problems, " "), "disk is stalled") {
						r.Errorf("headquarters shows %+v", edge)
					}
				})
			}, nil)
		})
	}
}

func TestAFarmWhoseQuorumHasAFullDiskDoesNotShowAsAlerting(t *testing.T) {
	s := small(rawLimit)
	s.edges, s.turbines = 2, 1
	s.add(fault{kind: fullDisk, at: 2 * second, length: 30 * second, farm: 1, machine: 1})
	play(t, s, func(r *run) {
		countFromLeader(r)
		r.keepFull(r.groups[1].machines[r.faults[0].machine-1], 3*second, 10*second)
		r.at(28*second, func() {
			fleet, err := r.groups[0].api.Fleet(r.ctx)
			if r.check(err); fleet.Farms[0].Alerting == api.AlertingYes || len(fleet.Farms[0].Problems) == 0 {
				r.Errorf("headquarters shows %+v", fleet.Farms[0])
			}
		})
	}, nil)
}
