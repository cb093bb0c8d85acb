package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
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
	for at := within(0, 20*second); at < back+10*second; at += within(second, 20*second) {
		s.taps = append(s.taps, tap{at, float64(1 + len(s.taps)%2)})
	}
	for i := range s.gateways {
		g := &s.gateways[i]
		g.protocol, g.ownStamps = protocol(protocols[r.IntN(len(protocols))]), r.IntN(2) == 0
		if i == 0 {
			g.protocol = protocol(switchProtocols[r.IntN(len(switchProtocols))])
		}
		if g.protocol != batch {
			g.every = []sample.Time{200 * milli, 200 * milli, 500 * milli, second}[r.IntN(4)]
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
	trouble := r.IntN(6)
	// A late sign of life has a switch heard for a second more, which the check of silences doesn't allow for.
	if s.gateways[0].every <= 200*milli && trouble != 0 {
		s.rules = append(s.rules, rule{name: "all silent", text: "read all sensors | group by turbine | alert if silent for 10s"})
	}
	switch trouble {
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

// The counters are the process's, so each of these stories runs alone.
func TestWhatABacklogsSampleCosts(t *testing.T) {
	const sensors, cut, calm = 14, 100 * second, 40 * second
	allSilent := rule{name: "all silent", text: "read all sensors | group by turbine | alert if silent for 1 hour"}
	for _, outage := range []sample.Time{minute, 10 * minute} {
		for _, rules := range [][]rule{{rawLimit, rolling, storm}, {rawLimit, rolling, storm, allSilent}} {
			t.Run(fmt.Sprintf("%v s, %d rules", outage.Seconds(), len(rules)), func(t *testing.T) {
				var decodes, bytes atomic.Int64
				series.Decodes, log.BytesRead = &decodes, &bytes
				t.Cleanup(func() { series.Decodes, log.BytesRead = nil, nil })
				s := loneTurbine(line, oldestFirst)
				s.rules, s.gateways[0].ownStamps, s.gateways[0].most = rules, true, 100
				s.befall(0, sim.Outage, cut, outage, 0)
				var counts [4][2]float64
				t.Run("alone", func(t *testing.T) {
					play(t, s, func(r *run) {
						for i, at := range []sample.Time{cut - calm, cut, cut + outage, cut + outage + 3*calm} {
							r.at(at, func() { counts[i] = [2]float64{float64(decodes.Load()), float64(bytes.Load())} })
						}
					}, func(*run) {
						perSample := func(n int) float64 {
							return (counts[3][n] - counts[2][n] - 3*(counts[1][n]-counts[0][n])) / (sensors * 10 * outage.Seconds())
						}
						if t.Logf("each was decoded %.1f times, for %.1f bytes read", perSample(0), perSample(1)); perSample(0) > 5.5 || perSample(1) > 24 {
							t.Error("that is too much, even with its trends")
						}
					})
				})
			})
		}
	}
}
