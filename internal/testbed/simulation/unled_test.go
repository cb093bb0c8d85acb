package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// The alert has its snapshot id, and most edges stop in its window until after its deadline.
func TestARecordTellsALostQuorumFromALostLink(t *testing.T) {
	for name, c := range map[string]struct {
		linkDownAt sample.Time
		want       string
	}{
		"link up":         {0, "no_quorum"},
		"link down later": {4 * minute, "farm_unreachable"},
	} {
		t.Run(name, func(t *testing.T) {
			const back = 320 * second
			s := small(rawLimit)
			s.hq, s.turbines, s.hz = 3, 1, 1
			s.trip(rawLimit, 1, 1, 5*second)
			for _, machine := range []int{1, 2} {
				s.add(fault{kind: powerOff, at: 15 * second, length: back - 15*second, farm: 1, machine: machine})
			}
			if c.linkDownAt != 0 {
				s.add(fault{kind: linkDown, at: c.linkDownAt, length: back - c.linkDownAt, farm: 1})
			}
			play(t, s, func(r *run) {
				r.at(back-5*second, func() {
					alert := r.list(r.groups[0])[0]
					if reasons := r.reasonsOf(alert); alert.State != api.Partial || len(reasons) != 1 || reasons[c.want] == nil {
						r.Errorf("it is %s, and lacks %v", alert.State, reasons)
					}
					// The last edge gets through, but hears of no change to the rules.
					if fleet, err := r.groups[1].machines[2].api.Fleet(r.ctx); err != nil || fleet.Farms[0].LinkUp {
						r.Errorf("the farm says that its link is up, or: %v", err)
					}
				})
			}, completeAlerts(1))
		})
	}
}
