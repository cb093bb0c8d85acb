package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A pulse comes 20 s late, just before or after a gateway ends a pause of 30 s. Only its own gateway's shows that to be a delay.
func TestOnlyItsOwnGatewaysPauseExplainsALateChange(t *testing.T) {
	const own, other = 1, 2
	for _, paused := range []uint32{own, other} {
		for _, came := range []sample.Time{29 * second, 31 * second} {
			f := NewFeed(switches, nil, t0)
			add := func(flags log.Flags, arrived sample.Time, r Reading) {
				f.Add(&log.Entry{
					ID: log.ID{Taker: 1, Number: uint64(arrived)}, Form: log.Field, Flags: flags, Arrived: t0 + arrived, Span: sample.Span{From: r.Time - 1, To: r.Time},
					Kinds: sample.KindsOf(kind), Data: log.AppendSection(nil, kind, AppendReadings(nil, []Reading{r})),
				})
			}
			sign := func(at sample.Time) { add(0, at, Reading{Time: t0 + at, Gateway: paused, Mode: Alive}) }
			if sign(ms); came > 30*second {
				sign(30 * second)
			}
			add(log.Changes, came, Reading{Time: t0 + came - 20*second, Value: 1, Gateway: own})
			add(log.Changes, came+500*ms, Reading{Time: t0 + came - 20*second + 500*ms, Gateway: own})
			if came < 30*second {
				sign(30 * second)
			}
			if spans, _ := f.TakeLagging(t0 + sample.Minute); (len(spans) == 0) != (paused == own) {
				t.Errorf("gateway %d pauses, and a pulse comes at %v s: it lags in %v", paused, came.Seconds(), spans)
			}
		}
	}
}
