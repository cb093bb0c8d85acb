package simulation

import (
	"math"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Turbine 1 is sound, turbine 2's clock is 20 s behind, and turbine 3 has been silent for 20 s.
func TestReceptionShowsEachSensor(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules = []rule{rawLimit}
		s.events = append(s.events,
			sim.Event{Type: sim.Clock, Farm: 1, Turbine: 2, At: -10 * minute, Value: -20},
			sim.Event{Type: sim.Silence, Farm: 1, Turbine: 3, At: second, For: 30 * second})
		want := [][]string{1: nil, 2: {"late, or its clock is behind"}, 3: {"not heard"}}
		if s.gateways[0].protocol == batch { // The Go client corrects its clock.
			want[2] = nil
		}
		play(t, s, func(r *run) {
			r.at(21*second, func() {
				for _, group := range r.groups {
					for turbine, name := range map[int]string{1: "1", 2: "T2", 3: "WTG3"} {
						got, err := group.api.Reception(r.ctx, 1, name)
						r.check(err)
						if len(got.Sensors) != 14 || len(got.Refusals) > 0 || got.Problem != "" {
							r.Errorf("turbine %d has %+v", turbine, got)
						}
						for _, sensor := range got.Sensors {
							hasItsRate := turbine == 3 || math.Abs(sensor.Hz-10) < 0.2
							if !slices.Equal(sensor.Problems, want[turbine]) || !hasItsRate || (sensor.LastValue != nil) != (turbine == 3) {
								r.Errorf("turbine %d has %+v", turbine, sensor)
							}
						}
					}
				}
			})
		}, standing(0))
	})
}
