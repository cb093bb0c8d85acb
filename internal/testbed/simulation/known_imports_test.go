//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

// Turbine 2 has the second model for a moment, and gets it again between two alerts whose records overlap.
func TestKnownAnIDThatComesBackHasThePastThatAnEarlierRecordAskedFor(t *testing.T) {
	both := rule{"both", "read nacelle temp | alert if above 70 | snapshot tap position, power", rawLimit.anomaly}
	s := small(both)
	s.turbines, s.taps = 3, []tap{{-minute, 1}, {100 * second, 2}, {106 * second, 1}}
	s.trip(both, 1, 2, 85*second)
	s.trip(both, 1, 2, 128*second)
	imports := 0
	playWithImports(t, s, func(cat *catalog.Catalog) {
		giveOwnRows(cat, switchName, "power")
		if imports++; imports > 1 {
			swapModel(cat)
		}
	}, []sample.Time{2 * second, 5 * second, 10 * second, 125 * second}, func(r *run, _ api.Alert) {
		r.sleepUntil(max(r.now(), 230*second))
		for _, a := range r.list(r.groups[0]) {
			if reasons := r.reasonsOf(a); len(reasons) > 0 {
				r.Errorf("the record lacks %v", reasons)
			}
		}
	})
}
