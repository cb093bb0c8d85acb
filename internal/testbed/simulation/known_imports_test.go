//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md.

// The gateway is cut off from before the count falls until after it has risen again, so the farm refuses nothing.
func TestKnownABacklogOfASensorThatIsBackHasTheTimeInWhichItWasRetired(t *testing.T) {
	s := small(hotBearing(1, 0))
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: components}}
	s.trip(hotBearing(1, 2*second), 1, 1, 35*second)
	s.befall(0, sim.Outage, 5*second, 25*second, 0)
	playWithImports(t, s, func(cat *catalog.Catalog) {
		k := kindOf(cat, 1, bearings)
		k.Count = 10 - k.Count
	}, []sample.Time{10 * second, 20 * second}, func(r *run, a api.Alert) {
		if reasons := r.reasonsOf(a); len(reasons) > 0 && len(r.sent.refusals) == 0 {
			r.Errorf("the farm has refused nothing, and the record lacks %v", reasons)
		}
	})
}
