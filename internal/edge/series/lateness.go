package series

import "github.com/windsnap/windsnap/internal/sample"

// Lateness is Lag for a source that is still that late. For one that has since caught up, it is how late its last message was.
func (f *Feed) Lateness() sample.Time {
	return min(f.Lag(), max(0, f.pauses.last-f.clock.newest)+f.pauses.lag)
}

// waiting is a feed's wait for samples that the farm has yet to read.
type waiting struct {
	unreadFrom sample.Time // Zero if there are none.
	hasWaited  bool
	isHeard    bool // HearResend has had the entry at hand.
	// It has had samples up to heldThrough since heldSince.
	heldThrough, heldSince sample.Time
}

// longestHeld is how long a feed that waits holds back the samples that it has beyond a gap. That bounds its memory.
const longestHeld = sample.Minute

// heldTooLong returns how far the frontier must go for that, whatever it waits for.
func (f *Feed) heldTooLong(now sample.Time) sample.Time {
	if f.heldThrough <= f.through || f.group.shape.OnChange {
		f.heldThrough, f.heldSince = min(f.steady.all.end, now)-mostPatience, now
	}
	if now-f.heldSince < longestHeld {
		return f.through
	}
	return f.heldThrough
}

// WaitFor keeps the frontier from going on by the clock past a time from which the farm has yet to read the source.
// Those samples then go the way of live ones, and are not judged twice. sample.Forever ends the wait.
//
// A feed that has waited gives no hearing times. To keep them, its memory and its work would grow with the delay.
func (f *Feed) WaitFor(unreadFrom sample.Time) {
	if f.unreadFrom = 0; unreadFrom != sample.Forever {
		f.unreadFrom, f.hasWaited = unreadFrom, true
	}
}

// MissHearing says that it is not given some resend. Unless HearResend has just had that, it then has no hearing times, as if it had waited.
func (f *Feed) MissHearing() { f.hasWaited, f.isHeard = f.hasWaited || !f.isHeard, false }

// HasWaited reports whether it ever has.
func (f *Feed) HasWaited() bool { return f.hasWaited }

// IsWaiting reports whether it does now.
func (f *Feed) IsWaiting() bool { return f.unreadFrom != 0 }

func (f *Feed) furthestHole() sample.Time {
	if !f.IsWaiting() {
		return sample.Forever
	}
	return f.unreadFrom - leastPatience
}

// forgetArrivals returns the time up to which arrivals no longer matter.
func (f *Feed) forgetArrivals() sample.Time {
	if !f.hasWaited {
		return f.heard
	}
	f.group.untimely = nil
	return sample.Forever
}
