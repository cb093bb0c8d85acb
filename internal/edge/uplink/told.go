package uplink

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An open gap is pulled again and again, and sent only when its reason changes.

// hasTold reports whether an open gap says nothing but what was last sent of its span.
func (sh *shipped) hasTold(gap records.Gap) bool {
	var same sample.Spans
	for _, told := range sh.told {
		if !told.Span.Clip(gap.Span).Empty() && told.Reason == gap.Reason && told.Detail == gap.Detail {
			same.Put(told.Span)
		}
	}
	return same.Covers(gap.Span)
}

// promised returns the spans of which headquarters has last been told that the farm has yet to send them.
func (sh *shipped) promised() (spans sample.Spans) {
	for _, told := range sh.told {
		if told.Reason == assemble.NotArrived {
			spans.Put(told.Span)
		}
	}
	return spans.Minus(sh.saved) // Those have no retry.
}

// tell notes that an open gap is being sent. Headquarters keeps only the last word, so a reason that comes back is news again.
func (sh *shipped) tell(gap records.Gap) {
	sh.forgetTold(sample.Spans{gap.Span})
	sh.told = append(sh.told, gap)
}

// forgetTold notes that what was sent of the open gaps in some spans no longer stands.
func (sh *shipped) forgetTold(spans sample.Spans) {
	if !slices.ContainsFunc(sh.told, func(gap records.Gap) bool { return spans.Meets(gap.Span) }) {
		return
	}
	var rest []records.Gap
	for _, gap := range sh.told {
		for _, gap.Span = range spans.Holes(gap.Span) {
			rest = append(rest, gap)
		}
	}
	sh.told = rest
}
