package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestAnAdminsOffsetBeginsWhereTheSourceHasGotTo(t *testing.T) {
	s := small()
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: components}}
	s.befall(0, sim.Clock, -10*minute, 0, -3640)
	play(t, s, nil, func(r *run) {
		reached := sample.Now() - 3640*second
		offsets, err := r.groups[1].api.SetOffset(r.ctx, "1", time.Hour)
		r.check(err)
		if from := sample.Time(offsets[len(offsets)-1].From); from > reached+1 || from < reached-second {
			r.Errorf("it begins %v s after the source's present time", (from - reached).Seconds())
		}
	})
}

// The stamps are 15 minutes old from the start, as a historian's are, or only since a step. The checks know them as a slow clock's.
func TestAnAdminsZeroMovesBackOnlyWhatWasPresumedSlow(t *testing.T) {
	for name, c := range map[string]struct{ from, fault, want sample.Time }{
		"a historian": {-10 * minute, 30 * second, 0}, "a step back": {10 * second, 30 * second, 30 * second}, "a historian, for long": {-10 * minute, 16 * minute, minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.hz, s.gateways[0].every = 1, second
			s.befall(0, sim.Clock, c.from, 0, -900)
			s.trip(rawLimit, 1, 1, c.fault)
			playUnchecked(t, s, func(r *run) {
				r.at(c.fault+40*second, func() { must.Get(r.groups[1].api.SetOffset(r.ctx, "1", 0)) })
				r.at(c.fault+2*minute, func() {})
			}, func(r *run) {
				listed := r.list(r.groups[0])
				r.alerts = slices.DeleteFunc(slices.Clone(listed), func(a api.Alert) bool { return !stands(a) })
				if c.want != 0 {
					oneAlertNear(c.want)(r)
					completeAlerts(1)(r)
				} else if len(listed) != 1 || len(r.alerts) != 0 {
					r.Errorf("the fault is older than the rule, and the alerts are %+v", listed)
				}
			})
		})
	}
}
