//go:build known

package simulation

import "testing"

// This is expected to fail: see known/README.md.

func TestKnownASwitchDoesNotPutOffTheSilenceOfAGatewayThatIsSlowToFlush(t *testing.T) {
	onEach(t, []kind{kind(line)}, func(t *testing.T, s *script) {
		s.gateways[0].every = 2 * second
		silenceBesideASwitch(t, s)
	})
}
