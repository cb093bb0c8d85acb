//go:build known

package simulation

import "testing"

// This is expected to fail: see known/README.md. The node's edge is alone from 42 s, and hears it until 54 s.
// It passes if that edge stays up, or if the others go only with it.
func TestKnownAQuietNodeInABlackoutAfterALostQuorum(t *testing.T) {
	s := small(savesSwitch)
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.gateways = []habit{{protocol: batch, components: components}, {protocol: sparkplug, components: []string{tapComponent}, every: 500 * milli}}
	s.add(away(powerOff, 1, 42_000, 56_000), away(powerOff, 3, 42_000, 56_000))
	s.add(away(powerOff, 2, 54_000, 56_000))
	s.trip(savesSwitch, 1, 1, 35*second)
	play(t, s, nil, standing(1))
}
