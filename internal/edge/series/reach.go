package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Reach returns the span that an entry could change, by its header alone. Its turbine must never have had an offset.
// A sensor's pace goes by its earlier steps, so a new sample changes nothing before the step that it ends.
func Reach(shape Shape, e *log.Entry) sample.Span {
	span := Around(shape, e.Span)
	switch {
	case e.Flags != 0 || e.Before != "":
	case !shape.OnChange:
		span.From = e.Span.From - shape.reach() - NudgeRoom
	case e.Form == log.Field:
		span.From = e.Span.From - AliveGap - 1
	}
	return span
}

// ReachInChain is Reach for an entry that lies within the feed's steady chain, and is empty for any other. That shows each sensor's step before it.
func (f *Feed) ReachInChain(e *log.Entry) sample.Span {
	reach := f.group.shape.reachedBy(e)
	if e.Form != log.Field || e.Flags != 0 || !f.steady.covers(sample.Span{From: reach.From, To: e.Span.From}) {
		return sample.Span{}
	}
	return reach
}
