package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The rules are in force too, so what a rehearsal finds can be held against what they raised.
func TestRehearsalFindsWhatRulesRaised(t *testing.T) {
	quiet := rule{"quiet", "read power | warn if silent for 5s", sim.Event{Type: sim.Silence, For: 8 * second}}
	total := rule{"total", "read nacelle temp | group by farm | take highest | alert if above 70", rawLimit.anomaly}
	onEach(t, []kind{kind(batch), kind(line)}, func(t *testing.T, s *script) {
		s.rules = []rule{rawLimit, rolling, quiet, total}
		s.trip(rawLimit, 1, 1, 5*second)
		s.trip(rolling, 1, 2, 10*second)
		s.trip(quiet, 1, 3, 30*second)
		s.trip(rawLimit, 1, 1, 50*second)
		play(t, s, func(r *run) {
			r.at(100*second, func() {
				raised := r.list(r.groups[0])
				for i, c := range s.rules {
					var want []api.TriedAlert
					for _, a := range slices.Backward(raised) {
						if a.Rule == i+1 && stands(a) {
							want = append(want, api.TriedAlert{Key: a.Key, SensorName: a.SensorName, Severity: a.Severity, Time: a.Time, Value: a.Value, Unit: a.Unit})
						}
					}
					for _, group := range r.groups {
						tried, err := group.api.TryRule(r.ctx, api.TryRequest{Text: c.text, Seconds: 97})
						r.check(err)
						var got []api.TriedAlert
						for _, place := range tried.Places {
							got = append(got, place.First...)
						}
						if len(want) == 0 || !slices.Equal(got, want) {
							r.Errorf("%s would have raised %+v, and did raise %+v", c.name, got, want)
						}
					}
				}
			})
		}, func(*run) {})
	})
}
