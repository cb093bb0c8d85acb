//go:build known

package simulation

import (
	"testing"
)

// These are expected to fail: see known/README.md.

// The clock steps just after a flush, so the next has nothing of the first run.
func TestKnownAnAlertJustAfterAStepBackIsPrompt(t *testing.T) {
	s := stepsBack(mqttJSON, 50*second+100*milli, 40)
	play(t, s, nil, func(r *run) {
		oneAlertNear(54 * second)(r)
		if wait := r.feeds.alerts[r.alerts[0].ID].atFarm - r.origin - 55*second; wait > second {
			r.Errorf("the alert was shown %.1f s after its flush", wait.Seconds())
		}
	})
}

func TestKnownAGatewayThatWaitsGetsAlertsFromALoneEdge(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.gateways[0].most = 70 // One flush, so that a resend has nothing new.
	s.trip(rawLimit, 1, 1, 30*second)
	for machine := 2; machine <= 3; machine++ {
		s.add(fault{kind: kill, at: 20 * second, length: 30 * second, farm: 1, machine: machine})
	}
	play(t, s, nil, func(r *run) {
		oneAlertNear(30 * second)(r)
		if wait := r.feeds.alerts[r.alerts[0].ID].atFarm - r.origin - 30*second; wait > 5*second {
			r.Errorf("the alert was shown %.0f s after its sample", wait.Seconds())
		}
	})
}
