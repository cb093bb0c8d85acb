//go:build known

package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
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

// The wind is high for four seconds, but for half a second whose samples come late. With milliseconds, the alert names those.
func TestKnownAnAlertNamesTheOvertakenRestOfARoundedSecond(t *testing.T) {
	playHandFedAt(t, 10, false, []string{"read wind speed | alert if above 30 for 3s"}, func(h *handFed) {
		send := func(at, from, to, speed sample.Time) {
			var lines []string
			for n := from; n < to; n++ {
				lines = append(lines, fmt.Sprintf(`{"time":%d,"value":%d.%02d%d}`, (h.origin/second+at)*1000, speed, at, n))
			}
			h.publish("windsnap/1/wind_speed", strings.Join(lines, "\n"), false)
		}
		for at := range sample.Time(50) {
			switch h.sleepUntil((at + 1) * second); at {
			case 41:
				send(at, 0, 5, 37)
			case 40, 42, 43:
				send(at, 0, 10, 37)
			default:
				send(at, 0, 10, 7)
			}
		}
		if alerts := h.list(h.groups[0]); len(alerts) != 1 {
			h.Errorf("the alerts are %+v", alerts)
		} else if alerts[0].Standing == api.Confirmed && len(alerts[0].Without) == 0 {
			h.Errorf("it is confirmed, and names no missing input")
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
