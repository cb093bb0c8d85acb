//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md. The fault is in the first flush after the step.
func TestKnownAnAlertJustAfterAStepBackIsPrompt(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.gateways[0].every = 5 * second
	s.befall(0, sim.Clock, 51*second, 0, -40)
	s.trip(rawLimit, 1, 1, 54*second)
	play(t, s, nil, func(r *run) {
		oneAlertNear(54 * second)(r)
		if wait := r.feeds.alerts[r.alerts[0].ID].atFarm - r.origin - 55*second; wait > second {
			r.Errorf("the alert was shown %.1f s after its flush", wait.Seconds())
		}
	})
}
