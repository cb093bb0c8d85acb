//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md.
func TestKnownSmallStepOfABatchGatewaysClock(t *testing.T) {
	s := small(rawLimit)
	s.events = append(s.events, sim.Event{Type: sim.Clock, Farm: 1, Turbine: 1, At: 10 * second, Value: 0.5})
	s.trip(rawLimit, 1, 1, 20*second)
	play(t, s, nil, func(r *run) {
		for _, m := range r.picture(r.alerts[0]).Missing {
			if m.Reason == "source_silent" {
				r.Fatalf("a source that sent every sample is called silent for %s", r.relative(spanOf(m.Span)))
			}
		}
	})
}
