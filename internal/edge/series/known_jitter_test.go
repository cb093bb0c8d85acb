//go:build known

package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.
func TestKnownJitterOfASlowSensorIsNoLoss(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 1, Period: second}}
	for n := range sample.Time(40) {
		jitter := (n%2*50 - 25) * ms
		if 20 <= n && n < 25 {
			jitter = -270 * ms
		} else if n == 25 {
			jitter = 270 * ms
		}
		s.send(n*second, says(n*second+jitter, 1))
	}
	s.expectHoles(t, between(second, 38*second))
}
