package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// hasOnlyResends reports whether a field sensor's two runs are one, once the samples that are just like others are left out.
func (s *sensor) hasOnlyResends(overlap sample.Span) (some bool) {
	var last *reading
	for _, x := range s.in(overlap) {
		switch {
		case !x.kept():
			continue
		case last == nil:
		case x.twin() == last.twin():
			some = s.gateway.protocol != batch
		case x.at-last.at < s.gateway.period(s.kind)*3/4:
			return false
		}
		last = x
	}
	return some
}

// Each stamp that the clock shows again has the value that it had, so the state's second run is a resend to any reader.
func TestASteadySensorsClockStepsBackByWholeBeats(t *testing.T) {
	onEach(t, fieldProtocols, func(t *testing.T, s *script) {
		s.turbines, s.rules, s.hasCodes = 1, []rule{rawLimit}, true
		s.trip(rawLimit, 1, 0, 25*second)
		s.befall(0, sim.Clock, 20*second, 0, -0.5)
		play(t, s, nil, func(r *run) {
			for _, one := range r.sent.sensors {
				for _, overlap := range one.keptOverlaps() {
					if name := one.kind.Name; (name == stateName || name == "nacelle temp") && one.hasOnlyResends(overlap) != (name == stateName) {
						r.Errorf("only a steady sensor's second run is a resend, but see %v", one)
					}
				}
			}
		})
	})
}
