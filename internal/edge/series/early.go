package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A feed's frontier follows a clock that is slightly fast, so that its limits ring on time. But a sample of that clock
// is heard before its own time, at one that this frontier has passed. So hearings have a frontier of their own.
// It trails the other by as much as the clock is fast, and gives the same spans again to tests of silence.

// MostLead is how long before its time a sample can be heard.
const MostLead = mostAhead - Timely

// lead is by how much the source's times lie beyond their hearings.
func (f *Feed) lead() sample.Time { return max(0, f.clock.ahead-Timely+1) }

// HeardThrough returns the frontier of hearings.
func (f *Feed) HeardThrough() sample.Time { return f.heard }

// hearable returns how far that frontier can go.
func (f *Feed) hearable(now sample.Time) sample.Time {
	if f.lead() == 0 {
		return f.through
	}
	to := min(f.through-f.lead(), now+Timely-1)
	if f.holed <= f.heard { // Nothing is overdue, so there is no need of patience.
		to = max(to, min(f.through, now-trail))
	}
	return max(to, f.heard)
}

// TakeHeard returns the next stretch that Take has given without hearing times, now with those, and false if there is none.
func (f *Feed) TakeHeard(now sample.Time) (Stretch, bool) {
	span := sample.Span{From: f.heard, To: f.hearable(now)}
	if span.Empty() {
		return Stretch{}, false
	}
	f.heardCaveats, f.steady.hadCaveats = f.steady.hadCaveats, f.heardCaveats
	stretch := f.read(span, true)
	f.heardCaveats, f.steady.hadCaveats = f.steady.hadCaveats, f.heardCaveats
	f.SkipHeard(now)
	return stretch, true
}

// SkipHeard is TakeHeard for a feed whose hearings nobody follows.
func (f *Feed) SkipHeard(now sample.Time) {
	if to := f.hearable(now); to > f.heard {
		f.heard = to
		f.forget()
	}
}

// HeardBehind returns the instant at which an entry's early samples are heard, if the frontier of hearings has passed that.
func (f *Feed) HeardBehind(e *log.Entry) sample.Span {
	at := e.Arrived + Timely
	if e.Flags&(log.Carry|log.Unsent|log.Void) != 0 || e.Span.To <= at || at > f.heard {
		return sample.Span{}
	}
	return sample.Span{From: at - 1, To: at}
}
