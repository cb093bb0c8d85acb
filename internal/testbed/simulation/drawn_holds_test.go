package simulation

import (
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// In the million seeds from firstOfHolds on, the farm keeps its gateways waiting while some of their sensors fall silent.
const firstOfHolds = 731_000_000

func playHolds(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	within := func(from, to sample.Time) sample.Time {
		return from + sample.Time(r.Int64N(int64((to-from)/milli)))*milli
	}
	s := small(silent, brieflySilent)
	s.seed, s.turbines, s.gateways = seed, 2, []habit{{components: components}}
	if r.IntN(2) == 0 {
		s.split("weather", "grid")
	}
	for i := range s.gateways {
		g := &s.gateways[i]
		if g.protocol = protocol(protocols[r.IntN(len(protocols))]); g.protocol == batch {
			continue
		}
		g.every, g.most = []sample.Time{200 * milli, 500 * milli, second}[r.IntN(3)], []int{0, 70, 14, 5}[r.IntN(4)]
		if r.IntN(3) == 0 {
			g.becomeTwin(secondFeed{every: g.every, most: g.most})
		}
	}
	trouble := fault{at: within(10*second, 11*second), length: within(5*second, 40*second), farm: 1}
	machines := r.Perm(s.edges)
	switch r.IntN(4) {
	case 0:
		trouble.kind, trouble.value = slowDisk, []float64{0.2, 0.4, 1.2, 2.5}[r.IntN(4)]
	case 1:
		trouble.kind, trouble.value, machines = overload, []float64{0.015, 0.03, 0.1}[r.IntN(3)], []int{-1}
	case 2:
		trouble.kind, machines = isolate, machines[:1]
	default:
		trouble.kind, machines = kill, machines[:2]
	}
	for _, machine := range machines {
		trouble.machine = machine + 1
		s.add(trouble)
	}
	for turbine := 1; turbine <= s.turbines; turbine++ {
		for _, quiet := range s.rules {
			gap := quiet.anomaly
			gap.Farm, gap.Turbine, gap.At, gap.For = 1, turbine, within(second, trouble.at+trouble.length), within(3*second, 30*second)
			if r.IntN(4) == 0 {
				gap.Type, gap.Kind = sim.Silence, ""
			}
			if r.IntN(4) != 0 {
				s.events = append(s.events, gap)
			}
		}
	}
	play(t, s, nil, nil)
}
