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
