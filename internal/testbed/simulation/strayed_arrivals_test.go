package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The gateway never pauses. Its entries miss their primary for 20 s, and their times lie a minute before their arrivals.
func TestStraysOfASlowClockCountAsHeard(t *testing.T) {
	for _, p := range []protocol{line, mqttJSON} {
		for edge := 1; edge <= 3; edge++ {
			t.Run(fmt.Sprint(p, edge), func(t *testing.T) {
				s := small(silent)
				s.turbines = 1
				s.gateways = []habit{{protocol: p, components: slices.Clone(components), every: 500 * milli}}
				s.befall(0, sim.Clock, -10*minute, 0, -60)
				s.add(away(cutPair, edge, 80_000, 100_000))
				play(t, s, func(r *run) { r.at(170*second, func() {}) }, func(r *run) {
					standing(0)(r)
					noneVouchedIsWithdrawn(r)
				})
			})
		}
	}
}
