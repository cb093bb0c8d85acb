//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// These are expected to fail: see known/README.md.

// Each is an ordinary story without the time that clockShownAt gives it.
func TestKnownNoAlertWaitsForAClock(t *testing.T) {
	for name, story := range map[string]func() *script{"backlog": stepInASlowBacklog, "outages": stepBetweenOutages} {
		t.Run(name, func(t *testing.T) { play(t, story(), nil, nil) })
	}
}

func TestKnownASlowGateHidesNoAlert(t *testing.T) {
	s := gateShutsAfterAFault()
	s.befall(0, sim.Clock, -10*minute, 0, -5)
	play(t, s, nil, standing(1))
}
