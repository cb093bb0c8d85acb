package simulation

import (
	"fmt"
	"maps"
	"testing"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// An edge is parted from the others at 10 s. The gateways stop before that, or just after, when it alone hears one of them.
func TestASilenceSaysTheSameWhetherOrNotAnEdgeThatIsAwayHeardMore(t *testing.T) {
	for stops, last := range map[sample.Time]map[string]int{
		9_450 * milli:  {"confirmed": 3},
		10_450 * milli: {"confirmed": 3, "withdrawn without": 1},
	} {
		t.Run(fmt.Sprint(stops.Seconds()), func(t *testing.T) {
			s := small(silent)
			s.add(away(isolate, 2, 10_000, 110_000))
			s.events = []sim.Event{{Type: sim.Death, Farm: 1, At: stops}}
			playUnchecked(t, s, func(r *run) {
				r.at(40*second, func() { r.wantStandings(map[string]int{"provisional without": 3}) })
				r.at(100*second, func() { r.wantStandings(map[string]int{"confirmed without": 3}) })
			}, func(r *run) {
				r.sleepUntil(130 * second)
				r.wantStandings(last)
			})
		})
	}
}

// wantStandings counts headquarters' alerts by their standing, and by whether they name input that they lack.
func (r *run) wantStandings(want map[string]int) {
	listed, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{})
	r.check(err)
	got := map[string]int{}
	for _, a := range listed {
		if len(a.Without) > 0 {
			a.Standing += " without"
		}
		got[a.Standing]++
	}
	if !maps.Equal(got, want) {
		r.Errorf("at %v s the alerts are %v, want %v", r.now().Seconds(), got, want)
	}
}
