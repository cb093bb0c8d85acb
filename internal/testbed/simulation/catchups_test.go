package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// In the million seeds from firstOfCatchUps on, gateways are cut off while their rules rest, and something else fails while their frontiers are parked or catch up.
const firstOfCatchUps = 958_000_000

func playCatchUp(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	within := func(from, to sample.Time) sample.Time {
		return from + sample.Time(r.Int64N(int64((to-from)/milli)))*milli
	}
	s := small(rawLimit, rolling, twoInputs, acrossTurbines, whileTapped, silent)
	s.seed, s.taps = seed, []tap{{-minute, 1}}
	s.gateways = []habit{{components: append(slices.Clone(components), tapComponent)}}
	if r.IntN(2) == 0 {
		s.split("gearbox", "grid")
	}
	cut := within(40*second, 50*second)
	back := cut + within(5*second, 70*second)
	for i := range s.gateways {
		g := &s.gateways[i]
		g.protocol, g.ownStamps = protocol(protocols[r.IntN(len(protocols))]), r.IntN(2) == 0
		if i == 0 {
			g.protocol = protocol(switchProtocols[r.IntN(len(switchProtocols))])
		}
		if g.protocol != batch {
			g.every = []sample.Time{200 * milli, 500 * milli, second}[r.IntN(3)]
		}
	}
	if r.IntN(3) != 0 {
		s.gatewayBits = 1e6
	}
	for turbine := 1; turbine <= 2; turbine++ {
		outage := sim.Event{Type: sim.Outage, Farm: 1, Turbine: turbine, At: cut, For: back - cut}
		s.mishaps = append(s.mishaps, mishap{outage, r.IntN(len(s.gateways) + 1)})
		// An anomaly straddles either end of the outage, or lies within it.
		for _, tripped := range []rule{rawLimit, rolling, twoInputs, acrossTurbines} {
			at := []sample.Time{cut - 2*second, within(cut, back), back - 2*second, back + 3*second}[r.IntN(4)]
			if r.IntN(2) == 0 {
				s.trip(tripped, 1, turbine, within(at, at+3*second))
			}
		}
	}
	at := within(back, back+4*second)
	if r.IntN(4) == 0 {
		at = within(cut, back)
	}
	switch r.IntN(6) {
	case 0:
		s.befall(0, sim.Outage, max(at, back+milli), within(second, 15*second), 0)
	case 1:
		s.befall(0, sim.Silence, within(cut, back), within(second, 8*second), 0)
	case 2:
	default:
		s.add(fault{kind: []faultKind{kill, powerOff, pause}[r.IntN(3)], farm: 1, machine: 1 + r.IntN(s.edges), at: at, length: within(second, 20*second)})
	}
	play(t, s, nil, nil)
}
