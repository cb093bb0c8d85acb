package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The tasks of the edges that return start at the present, in the middle of each fault.
func TestAQuorumsReturnRaisesNoAnnouncedFaultAgain(t *testing.T) {
	s := small(rawLimit)
	s.edges, s.turbines, s.hz = 4, 12, 2
	s.add(away(kill, 3, 5_000, 80_000), away(kill, 4, 5_000, 80_000))
	s.events = []sim.Event{{Type: sim.Step, Kind: "nacelle temp", Value: 85, Farm: 1, At: 20 * second, For: 80 * second}}
	play(t, s, nil, func(r *run) {
		if len(r.listed) != s.turbines {
			r.Errorf("%d faults have these alerts:%s", s.turbines, r.describeListed())
		}
	})
}
