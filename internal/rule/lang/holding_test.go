package lang

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
)

// A poll that is a little late leaves a window as long as its interval without that member.
func TestAWindowCountsValuesInForceUnlessEachMemberIsSurelyInIt(t *testing.T) {
	slow := catalog.Reference(1, 1)
	slow.Farms[0].Turbines[0].Hz = 0.1
	for window, want := range map[string]bool{"5s": true, "10s": true, "15s": true, "20s": false} {
		r := Check("read gearbox bearing temps | group by turbine | rolling mean "+window+" | alert if above 95", slow, nil)
		if r.Plan == nil || r.Plan.Holds() != want {
			t.Errorf("%s: %+v", window, r)
		}
	}
}
