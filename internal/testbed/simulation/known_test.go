//go:build known

package simulation

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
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

func TestKnownWhatAnEdgeIsShownIsOfNoUseAtHeadquarters(t *testing.T) {
	play(t, small(), nil, func(r *run) {
		own := r.token
		r.token = must.Get(r.groups[0].api.AddToken(r.ctx, api.Token{Name: "ann", Role: api.Admin})).Secret
		atFarm, atHQ := r.client(r.groups[1].machines...), r.client(r.groups[0].machines...)
		r.token = own
		time.Sleep(5 * time.Second)
		_, farmErr := atFarm.Fleet(r.ctx)
		if _, err := atHQ.Tokens(r.ctx); farmErr == nil && err == nil {
			r.Errorf("the token that an edge has seen is an admin's at headquarters")
		}
	})
}

// The gateway has samples throughout, and waits for each answer. Every edge is overloaded for a minute.
func TestKnownAGatewayThatTheFarmHoldsBackIsNotSilent(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.rules = []rule{silent}
	s.add(fault{kind: overload, value: 0.1, at: 10 * second, length: minute, farm: 1})
	play(t, s, nil, func(r *run) {
		if len(r.listed) > 0 {
			r.Errorf("it has %d silences", len(r.listed))
		}
	})
}
