package dating

import "github.com/windsnap/windsnap/internal/sample"

// A doubt lasts 10 s after a gap, and for good if every flush comes in no order. So a clock may step back within one, and never go behind its start.

// liveRun is the farm times of what has come on time within a doubt.
type liveRun struct {
	span    sample.Span
	arrived sample.Time // When the last of it did.
	// flushed is its end, without the flush that is still coming.
	flushed      sample.Time
	wentBackFrom sample.Time
}

func (r *liveRun) add(s *Sent) {
	if s.Arrived-r.arrived > steadyWithin {
		r.flushed = r.span.To
	}
	own := sample.Span{From: s.First + s.Offset - 1, To: s.Last + s.Offset}
	switch {
	case OnTime(s.lag(), s.Offset):
		r.span, r.arrived = r.span.Hull(own), s.Arrived
	case own.From < r.flushed-Tolerance && own.To > r.span.From:
		r.wentBackFrom = r.flushed
	}
}
