package series

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/edge/log"
)

// IsHeardOnArrival reports whether all of an entry's samples came too late to be heard at their own times.
func IsHeardOnArrival(e *log.Entry) bool { return e.Span.To <= timelyFor(e.Arrived).From }

// HearResend takes such an entry in place of Add, and before MissHearing, if the feed has had its periodic samples. It keeps only when each sensor was heard.
func (f *Feed) HearResend(e *log.Entry) {
	f.pauses.note(e.Arrived, cmp.Or(f.pauses.last, e.Arrived))
	if f.isHeard = true; f.hasWaited {
		return
	}
	for r := range readingsOf(e, f.group.shape.Kind) {
		if r.IsSample() && r.isHeard() && !r.lags() && r.Mode != Last {
			f.group.hearUntimely(int(r.Sensor), e.Arrived)
		}
	}
	f.passedAt, f.lull = max(f.passedAt, e.Arrived), Lull{}
}
