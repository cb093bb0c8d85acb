package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestSmallStepOfABatchGatewaysClock(t *testing.T) {
	s := small(rawLimit)
	s.events = append(s.events, sim.Event{Type: sim.Clock, Farm: 1, Turbine: 1, At: 10 * second, Value: 0.5})
	s.trip(rawLimit, 1, 1, 20*second)
	play(t, s, nil, func(r *run) {
		pic := r.picture(r.alerts[0])
		if len(pic.Missing) > 0 || len(pic.Timings) != 1 || pic.Timings[0].Timing != "stepped" {
			r.Errorf("a source that sent every sample lacks %+v, and has the timings %+v", pic.Missing, pic.Timings)
		}
	})
}
