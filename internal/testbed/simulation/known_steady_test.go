//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Each stamp that the clock shows again has the value that the state had. The gateway's other sensors show that it is no resend.
func TestKnownASteadySensorsClockStepsBackByWholeBeats(t *testing.T) {
	onEach(t, fieldProtocols, func(t *testing.T, s *script) {
		s.turbines, s.rules, s.hasCodes = 1, []rule{rawLimit}, true
		s.trip(rawLimit, 1, 0, 25*second)
		s.befall(0, sim.Clock, 20*second, 0, -0.5)
		play(t, s, nil, nil)
	})
}
