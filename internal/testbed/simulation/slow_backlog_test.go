package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
)

// The gateway's line is so slow that its backlog takes minutes, for which the farm can't prove its clock right.
func TestASlowBacklogIsNoMissingInput(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules = []rule{rolling}
	s.gatewayBits, s.gateways[0].most = 6e4, 100
	s.add(fault{kind: blackout, at: 5 * second, length: 60 * second, farm: 1})
	s.trip(rolling, 1, 1, 20*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(1)(r)
		if a := r.alerts[0]; strings.Contains(a.StandingReason, "did not come") {
			r.Errorf("all of the alert's input came, and it says: %s %v", a.StandingReason, a.Without)
		}
		r.sleepUntil(8 * minute)
		alerts := slices.DeleteFunc(r.list(r.groups[0]), func(a api.Alert) bool { return !stands(a) })
		if len(alerts) != 1 || len(alerts[0].Without) > 0 || alerts[0].StandingReason != "" {
			r.Errorf("once the gateway is live, there are %+v", alerts)
		}
	})
}
