package simulation

import (
	"testing"
	"time"
)

// It drops what it reads while it waits for each answer.
func TestUntimedSamplesTrickleOntoSlowDisks(t *testing.T) {
	s := small(rawLimit)
	s.turbines, s.fresh, s.sync = 2, true, 130*time.Millisecond
	s.gateways = []habit{{protocol: line, components: components[1:], roams: true, untimed: true}, {protocol: mqttJSON, components: components[:1], untimed: true}}
	s.trip(rawLimit, 1, 1, 40*second)
	play(t, s, nil, standing(1))
}
