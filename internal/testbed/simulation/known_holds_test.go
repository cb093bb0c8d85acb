//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md.

// No edge answers in time. The gateway tries each in turn, and the one that takes its backlog is not holding it back.
func TestKnownASilenceThatEndsWhileItsGatewayRoamsRings(t *testing.T) {
	s := crawling(line, 0, 7, 25*second)
	s.mishaps = []mishap{{Event: sim.Event{Type: sim.Gap, Kind: "wind speed", Farm: 1, Turbine: 1, At: 9 * second, For: 12 * second}}}
	play(t, s, nil, standing(1))
}
