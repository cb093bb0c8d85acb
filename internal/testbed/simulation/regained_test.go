package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A gateway loses its periodic samples for a while, so its switch is unknown. They come back in the last 300 ms of a fault.
// The gaps end at different parts of a second, so that some of those have no whole second.
func TestAGateOpensWithItsGatewaysFirstSampleAfterAGap(t *testing.T) {
	for _, p := range []protocol{line, mqttJSON} {
		t.Run(string(p), func(t *testing.T) {
			s := loneTurbine(p, oldestFirst)
			s.rules, s.taps = []rule{whileTapped}, []tap{{-minute, 1}}
			s.gateways[0].components = append(s.gateways[0].components, tapComponent)
			for _, back := range []sample.Time{10 * second, 40*second + 500*milli} {
				s.befall(0, sim.Gap, back-5*second, 5*second, 0)
				s.trip(whileTapped, 1, 1, back-700*milli)
			}
			play(t, s, nil, standing(2))
		})
	}
}
