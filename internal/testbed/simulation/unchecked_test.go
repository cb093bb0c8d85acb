package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A gateway that turns fast in a blackout gives the same input as edges that come back with their clocks behind.
// Only headquarters' clock tells them apart, so how soon that is heard must not decide whether a record is true.
func TestOffsetsAreUnverifiedUntilHeadquartersHasCheckedTheEdgesClocks(t *testing.T) {
	for name, c := range map[string]struct {
		isLinkDown bool
		want       [2]string
	}{
		"link up":   {false, [2]string{api.Estimated, api.Estimated}},
		"link down": {true, [2]string{api.Unverified, api.Estimated}},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.turbines = 1
			s.gateways = []habit{{protocol: line, components: components, every: 500 * milli}}
			s.add(fault{kind: blackout, at: 5 * second, length: 10 * second, farm: 1})
			s.befall(0, sim.Clock, 8*second, 0, 12)
			if c.isLinkDown {
				s.add(fault{kind: linkDown, at: 4 * second, length: 46 * second, farm: 1})
			}
			s.trip(rawLimit, 1, 1, 40*second)
			s.trip(rawLimit, 1, 1, 100*second)
			play(t, s, nil, func(r *run) {
				standing(2)(r)
				for _, a := range r.alerts {
					want := c.want[0]
					if sample.Time(a.Time) > r.origin+70*second {
						want = c.want[1]
					}
					p := r.picture(a)
					got := p.Timing
					for _, timing := range p.Timings {
						if spanOf(timing.Span).Has(sample.Time(a.Time)) {
							got = timing.Timing
						}
					}
					if a.Timing != want || got != want {
						r.Errorf("%s has the timing %q, and its record %q, want %q", r.describe(a), a.Timing, got, want)
					}
				}
			})
		})
	}
}
