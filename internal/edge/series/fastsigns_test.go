package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway sends each second. A task hears each stretch once, as far as the signs have come, and no further than the farm's clock allows.
func TestASwitchIsHeardEachSecondThoughItsGatewaysClockIsFast(t *testing.T) {
	for fast := sample.Time(0); fast < 2*second; fast += 100 * ms {
		for phase := sample.Time(0); phase < second; phase += 100 * ms {
			for _, flush := range []sample.Time{1, 900 * ms} {
				s, heard := story{shape: switches}, 0
				s.send(0, Reading{Time: t0, Gateway: 7}, NoticeOf(lastvalue.Notice{Kind: lastvalue.Follow, Origin: lastvalue.Origin{Gateway: 7}, Time: t0}))
				for done, at := 2*second, second+phase; at < 13*second; at += second {
					s.live(at-fast, between(at-flush, at), 7)
					if through := min(at, at-fast+second); through > done {
						stretch := s.read(between(done, through))
						heard, done = heard+len(pointsOf(stretch.Hearings(), 0)), through
					}
				}
				if heard < 9 {
					t.Errorf("%v s fast, at %v s past the second, with flushes of %v s, it is heard %d times", fast.Seconds(), phase.Seconds(), flush.Seconds(), heard)
				}
			}
		}
	}
}
