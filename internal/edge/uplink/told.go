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

// keepUndated leaves the reason not_dated where headquarters has that, and a piece says only that the farm can't yet speak for the span.
// A farm holds a long backlog's pieces now and again, which is no news. Late samples are, and they end what was told.
func (sh *shipped) keepUndated(piece *records.Piece) {
	for _, told := range slices.Concat(sh.told, sh.inherited) {
		isHeld := func(gap records.Gap) bool {
			return gap.Reason == assemble.NotArrived && !gap.Span.Clip(told.Span).Empty()
		}
		if told.Reason != records.NotDated {
			continue
		}
		for i := slices.IndexFunc(piece.Gaps, isHeld); i >= 0; i = slices.IndexFunc(piece.Gaps, isHeld) {
			held := piece.Gaps[i]
			parts := []records.Gap{held, told, held}
			both := held.Span.Clip(told.Span)
			parts[0].Span.To, parts[1].Span, parts[2].Span.From = both.From, both, both.To
			parts = slices.DeleteFunc(parts, func(gap records.Gap) bool { return gap.Span.Empty() })
			piece.Gaps = slices.Concat(piece.Gaps[:i], parts, piece.Gaps[i+1:])
		}
	}
}

// tell notes that an open gap is being sent. Headquarters keeps only the last word, so a reason that comes back is news again.
func (sh *shipped) tell(gap records.Gap) {
	sh.forgetTold(sample.Spans{gap.Span})
	sh.told = append(sh.told, gap)
}

// forgetTold notes that what was sent of the open gaps in some spans no longer stands.
func (sh *shipped) forgetTold(spans sample.Spans) { sh.told = records.CutGaps(sh.told, spans) }

// inherit takes what headquarters has been told by earlier connections.
func (s *scheduler) inherit(list []records.Undated) {
	for _, undated := range list {
		sh := s.group(undated.Group)
		sh.inherited = append(sh.inherited, records.CutGaps([]records.Gap{undated.Gap}, sh.taken)...)
	}
}
