package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// earlierReasons lists those that the revisions before the last gave.
func (r *run) earlierReasons() map[string]bool {
	reasons := map[string]bool{}
	for _, a := range r.alerts {
		rec, err := r.fetchAll(a)
		r.check(err)
		for _, p := range rec.before {
			for _, m := range p.Missing {
				reasons[m.Reason] = true
			}
		}
	}
	return reasons
}

func TestEdgesThatAreOutOfReachHaveLostNothing(t *testing.T) {
	s := twoAway(0, minute, 2)
	s.faults[0].kind, s.faults[1].kind = pause, pause
	s.events = append(s.events, sim.Event{Type: sim.Reboot, Farm: 1, At: 19 * second, For: second}) // They can resend nothing.
	play(t, s, nil, func(r *run) {
		partialFor("source_silent", "source_restarted")(r)
		if reasons := r.earlierReasons(); !reasons["edges_away"] || reasons["copies_lost"] {
			r.Errorf("the earlier revisions say %v", reasons)
		}
	})
}

func TestReasonsInAPartition(t *testing.T) { onEach(t, protocols, partedTwice) }

// partedTwice parts each edge from the others twice, while alerts come and gateways and headquarters reach them all.
func partedTwice(t *testing.T, s *script) {
	s.rules = []rule{everything}
	for at := 5 * second; at < 100*second; at += 12 * second {
		s.trip(everything, 1, 1, at)
	}
	for machine := 1; machine <= s.edges; machine++ {
		s.add(fault{kind: isolate, at: 30 * second, length: 25 * second, farm: 1, machine: machine})
		s.add(fault{kind: isolate, at: 75 * second, length: 25 * second, farm: 1, machine: machine})
	}
	play(t, s, nil, allComplete)
}

// partedFromItsPast parts all edges at 30 s. Turbine 4's gateway is with the one that holds no copy of its lane.
func partedFromItsPast(t *testing.T, trips ...sample.Time) {
	onEach(t, []kind{kind(batch)}, func(t *testing.T, s *script) {
		s.turbines, s.rules = 4, []rule{everything}
		for _, at := range trips {
			s.trip(everything, 1, 4, at)
		}
		for machine := 1; machine <= s.edges; machine++ {
			s.add(fault{kind: isolate, at: 30 * second, length: 25 * second, farm: 1, machine: machine})
		}
		play(t, s, nil, allComplete)
	})
}

// Only the gateway can show that the first episode had ended.
func TestALoneEdgeAsksForThePast(t *testing.T) { partedFromItsPast(t, 26*second, 38*second) }

func TestAnAlertJustAfterAPartingIsPrompt(t *testing.T) { partedFromItsPast(t, 31*second) }
