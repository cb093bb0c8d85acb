//go:build known

package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md. The first alert's record has the switch as it seemed during its gateway's outage.
func TestKnownAnAlertOfABacklogHasTheBacklogsOtherChanges(t *testing.T) {
	s := small(savesSwitch, tapIsHigh)
	s.turbines, s.taps = 1, []tap{{-minute, 1}, {15 * second, 0}, {32500 * milli, 2}, {35 * second, 3}, {36 * second, 1}}
	s.gateways = []habit{{protocol: batch, components: components, steady: true}, {protocol: line, components: []string{tapComponent}}}
	s.befall(0, sim.Outage, 10*second, 70*second, 0)
	s.trip(savesSwitch, 1, 1, 2*second)
	play(t, s, func(r *run) {
		r.at(110*second, func() {
			for _, a := range r.list(r.groups[0]) {
				rec, err := r.fetchAll(a)
				r.check(err)
				isChange := func(x api.Sample) bool {
					return x.Stream.Kind == len(r.whole.Kinds)-1 && x.Value == 0 && sample.Time(x.Time) == r.origin+15*second
				}
				for _, earlier := range rec.before {
					has := false
					for _, samples := range earlier.samples {
						has = has || slices.ContainsFunc(samples, isChange)
					}
					if a.Rule == 2 && earlier.Alert.State == api.Complete && !has {
						r.Errorf("revision %d is complete without the change at 15 s", earlier.Alert.Revision)
					}
				}
			}
		})
	}, nil)
}
