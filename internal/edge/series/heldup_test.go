package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway's newest message comes at 50 s, a little after its stamp. Another edge then passes on an older one with a change.
func TestAChangeGoesBackOnlyInTheOrderOfItsArrival(t *testing.T) {
	for arrived, goesBack := range map[sample.Time]bool{49_500 * ms: false, 51_000 * ms: true} {
		w := NewFeed(Shape{Sensors: 1, OnChange: true}, nil, t0).Watch()
		add := func(r Reading, stamp, arrived, now sample.Time) {
			r.Time, r.Gateway = t0+stamp, 1
			w.Add(&log.Entry{
				Form: log.Field, Arrived: t0 + arrived, Span: between(stamp-500*ms, stamp),
				Kinds: sample.KindsOf(0), Data: log.AppendSection(nil, 0, AppendReadings(nil, []Reading{r})),
			}, nil, t0+now)
		}
		add(Reading{Value: 1}, 30_000*ms, 31_000*ms, 31_000*ms)
		for at := 31_000 * ms; at <= 50_000*ms; at += 500 * ms {
			add(Reading{Mode: Alive}, at-sample.Second, at, at)
		}
		add(Reading{Mode: Alive}, 41_000*ms, arrived, 52_000*ms)
		add(Reading{Value: 2}, 41_000*ms, arrived, 52_000*ms)
		if w.Ahead().Empty() == goesBack {
			t.Errorf("with an arrival at %.1f s, its samples may move over %.1f s", arrived.Seconds(), w.Ahead().Len().Seconds())
		}
	}
}
