//go:build known

package simulation

import "testing"

// This is expected to fail: see known/README.md. The clock steps just after a flush, so the next has nothing of the first run.
func TestKnownAnAlertJustAfterAStepBackIsPrompt(t *testing.T) {
	s := stepsBack(mqttJSON, 50*second+100*milli, 40)
	play(t, s, nil, func(r *run) {
		oneAlertNear(54 * second)(r)
		if wait := r.feeds.alerts[r.alerts[0].ID].atFarm - r.origin - 55*second; wait > second {
			r.Errorf("the alert was shown %.1f s after its flush", wait.Seconds())
		}
	})
}
