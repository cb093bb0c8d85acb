package source

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A field gateway waits some seconds for an edge that has frozen. To tell headquarters of that silence, and then to take it back,
// costs a picture two round trips. So pieces wait that long. Tasks do not, and a record is due minutes later.

const (
	// leavesWithin is how long after an edge has gone its gateways are expected elsewhere.
	leavesWithin = 6 * sample.Second
	// A source is catching up while it is heard every catchingUpEvery, and is under longestHoldUp behind.
	catchingUpEvery = 1500 * sample.Millisecond
)

// isHeldUp reports whether a channel's source fell silent as an edge went, or is catching up, and has yet to send all up to some time.
// It needs the lane's lock.
func (c *channel) isHeldUp(through sample.Time) bool {
	now, went := sample.Now(), c.table.View.At
	if c.feed == nil || c.feed.HoledThrough() < min(through, c.reached) {
		return false
	}
	if c.isCatchingUp(now) {
		return c.reached < through+min(c.shape.Period*3/2, sample.Second) // A message may end between two sensors.
	}
	if now-went >= leavesWithin || through < went-unfedLag || c.feed.HoledThrough() < max(went, through) || c.feed.HadStopped(went) {
		return false
	}
	w := cmp.Or(c.watch, &c.waits.unread)
	return c.reached < through || now < w.HeldUntil && w.Hole.From < through // A birth comes ahead of its backlog.
}

// isCatchingUp needs the lane's lock.
func (c *channel) isCatchingUp(now sample.Time) bool {
	behind := now - c.reached
	return now-sample.At(c.hearing.last) < catchingUpEvery && unfedLag < behind && behind < longestHoldUp && now-c.table.View.At < 2*longestHoldUp
}

// hasComeSince reports whether a recording has the silence of such a source, which has since sent that.
func (c *channel) hasComeSince(gaps []records.Gap) bool {
	c.lock()
	defer c.unlock()
	return sample.Now()-c.table.View.At < 2*longestHoldUp && slices.ContainsFunc(gaps, func(gap records.Gap) bool {
		return gap.Open && gap.Reason == records.SourceSilent && gap.Span.To <= c.reached
	})
}
