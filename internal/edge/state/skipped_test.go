package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestVersionsThatAFarmSkipsEndAnAlertOnlyIfOneWouldHave(t *testing.T) {
	const latched = "read nacelle temp | alert if above 70 | clear manually"
	for edit, keeps := range map[string]bool{
		latched + " | snapshot only power":                       true,
		"read nacelle temp | alert if above 71 | clear manually": false,
	} {
		l, f := newLedger(t, latched, "a"), found(1, second)
		l.tell(second, f)
		edited := edgetest.NextConfig(l.State, edit)
		edited.Rules[0].Follow(&l.Config.Rules[0])
		imported := edgetest.ConfigOf(edited.Version+1, l.Catalog(), edit)
		imported.Rules[0].Plan.Read[0].Stale = 9 * second // As a slower rate would.
		imported.Rules[0].Follow(&edited.Rules[0])
		l.apply(10*second, state.Command{Config: imported})
		if got := l.alert(f); (got.Cleared == 0) != keeps {
			t.Errorf("after %q and an import, the alert is %+v", edit, got)
		}
	}
}
