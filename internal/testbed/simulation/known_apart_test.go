//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md.

// The first edge is off for good. Two others are parted singly, each with the gateway of a turbine that alerts meanwhile,
// and headquarters hands both alerts back before either edge has returned. Another gateway has had a gap of its own.
func TestKnownTwoPartedEdgesReturnClearsADeadOneOfAGap(t *testing.T) {
	s := small(rawLimit)
	s.turbines, s.edges = 2, 7
	s.gateways = []habit{{protocol: batch, components: []string{"nacelle"}, every: 500 * milli}, {protocol: line, components: []string{"grid"}, every: 500 * milli}}
	s.befall(2, sim.Gap, 20*second, 5*second, 0)
	s.add(fault{kind: powerOff, at: 5 * second, length: never, farm: 1, machine: 1})
	for turbine := 1; turbine <= s.turbines; turbine++ {
		s.trip(rawLimit, 1, turbine, 40*second)
		s.add(away(isolate, 2+turbine, 35_000, 55_000+20_000*sample.Time(turbine)))
	}
	play(t, s, func(r *run) {
		r.at(0, func() {
			for turbine := 1; turbine <= s.turbines; turbine++ {
				for i, m := range r.groups[1].machines {
					if i > 0 && i+1 != 2+turbine {
						r.at(100*second, r.cut(gatewayAddr(1, turbine, 1), m.addr()))
					}
				}
			}
		})
	}, standingAlone(s.turbines))
}
