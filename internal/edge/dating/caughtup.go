package dating

import "github.com/windsnap/windsnap/internal/sample"

// A gateway that goes to another edge resends what was not acknowledged, and the edge that it left may deliver the same when it wakes.
// Neither is evidence against its clock. All of this is for a turbine that has never had an offset: else a repeat may be from before a step.

// News returns what is left of some samples without those that repeat stamps, and came on time. No offset would move those.
func (w *Watch) News(s Sent) (_ Sent, isNews bool) {
	newest := &w.newest
	isCalm := w.doubt == nil && !w.allLate && newest.Arrived != 0
	isOvertaken := s.Arrived < newest.Arrived && s.Last <= newest.Last // Only the farm has changed their order.
	cameOnTime := OnTime(s.Arrived-s.First, 0) && OnTime(s.lag(), 0)
	switch {
	case s.First > newest.Last || s.Offset != 0 || newest.Offset != 0 || !cameOnTime:
		return s, true
	case isOvertaken && (isCalm || w.doubt != nil && w.doubt.climb.span.Has(s.First)):
		return s, false
	case !isCalm || newest.lag() < -steadyWithin:
		return s, true
	}
	s.First = newest.Last
	return s, s.Last >= newest.Last
}

// climb is the last of a doubt's samples, as far back as they came in order with no break.
type climb struct {
	span sample.Span
	// all has every stamp of the doubt. isSpoilt says that some had an offset, or lay in the future.
	all      sample.Span
	isSpoilt bool
}

func (c *climb) add(s *Sent, step sample.Time) {
	own := sample.Span{From: s.First - 1, To: s.Last}
	if c.span.Empty() || !followsOn(c.span.To, s.First, step) {
		c.span = own
	}
	c.span.To, c.all = s.Last, c.all.Hull(own)
	c.isSpoilt = c.isSpoilt || s.Offset != 0 || InFuture(s.lag(), 0)
}

// HasCaughtUp reports whether one run of stamps has led from before a doubt, over all that was doubted, to the lag that the sensor had.
// A step either way would have broken it, or changed that lag.
func (w *Watch) HasCaughtUp() bool {
	d := w.doubt
	if d == nil || d.stirred != 0 || d.climb.isSpoilt || d.before.Arrived == 0 || d.before.Offset != 0 {
		return false
	}
	c, lag := &d.climb, d.given.lag()
	joins := c.span.To > d.before.Last && c.span.From-d.before.Last <= w.step()*3/2
	return joins && c.span == c.all && OnTime(lag, 0) && distance(lag, d.before.lag()) <= steadyWithin
}
