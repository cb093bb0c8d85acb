//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md.
func TestKnownNewRuleOnAClockThatIsAMinuteSlow(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, -60)
	s.trip(rawLimit, 1, 1, 10*second)
	play(t, s, nil, standing(1))
}
