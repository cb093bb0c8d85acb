//go:build known

package simulation

import "testing"

// The gateway speaks OPC Classic, and its probe has failed from the start. Nobody has declared that.
func TestKnownAnInheritedGatewaysBadZeroRaisesNothing(t *testing.T) {
	playHandFed(t, true, []string{"read tap position | alert if above 500"}, func(h *handFed) {
		h.publish("windsnap/1", `{"quality":0,"values":{"tap position":777}}`, false)
		h.liveUntil(10 * second)
		h.wantAlerts()
	})
}
