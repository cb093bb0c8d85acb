//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md. The fault is in the first flush after a reboot, which has nothing of the first run.
func TestKnownAnAlertJustAfterAStepBackIsPrompt(t *testing.T) {
	s := stepsBack(mqttJSON, 51*second, 40)
	s.befall(0, sim.Reboot, 51*second, second, 0)
	play(t, s, nil, func(r *run) {
		oneAlertNear(54 * second)(r)
		if wait := r.feeds.alerts[r.alerts[0].ID].atFarm - r.origin - 55*second; wait > second {
			r.Errorf("the alert was shown %.1f s after its flush", wait.Seconds())
		}
	})
}
