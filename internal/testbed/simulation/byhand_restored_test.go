package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestByHandWithAGapInEverySensorIsBackSoonAfterARestore(t *testing.T) {
	s := small()
	s.gateways = []habit{{protocol: line, components: components}}
	s.events = []sim.Event{{Type: sim.Silence, Farm: 1, At: 30 * second, For: 4 * second}}
	var asked api.Alert
	playUnchecked(t, s, func(r *run) {
		r.at(20*second, func() { asked = r.ask(0, api.SnapshotRequest{Turbines: []int{1}, Sensors: "power"}) })
		r.at(80*second, func() { r.wantByHand(asked, 1, "source_silent") })
		r.loseSite(10*second, 90*second, 100*second)
		r.at(140*second, func() { r.wantByHand(asked, 1, "source_silent") })
	}, func(r *run) { r.byHand(1) })
}
