package simulation

import (
	"testing"
	"time"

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

func TestAnAdminsZeroForAMendedClockWithdrawsNothing(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, -900)
	s.befall(0, sim.Reboot, 70*second, 10*second, 0)
	s.befall(0, sim.Clock, 70*second, 0, 0)
	s.trip(rawLimit, 1, 1, 30*second)
	play(t, s, func(r *run) {
		r.at(75*second, func() {
			_, err := r.groups[1].api.SetOffset(r.ctx, "1", 0)
			r.check(err)
		})
	}, oneAlertNear(30*second))
}
