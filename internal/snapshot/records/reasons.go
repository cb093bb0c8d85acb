package records

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// ReasonUnknown is for a silence in a time of which a release before 0.3.0 kept too little to tell whose doing it was.
const ReasonUnknown Reason = "reason_unknown"

// NotDated is for a silence to which samples may belong whose times went back.
const NotDated Reason = "not_dated"

// BelowRate is for a span with too many losses to list. It has all that the source sent, and its numbers jump at each loss.
const BelowRate Reason = "below_rate"

// IsSilence reports whether a reason says only that the farm has nothing more from the source. Its rules then had nothing either.
func (r Reason) IsSilence() bool {
	return r == SourceSilent || r == FarmDown || r == NotInCatalogue || r == ReasonUnknown || r == NotDated || r == BelowRate
}

// WithoutRate takes from a piece the note of a rate that holds throughout, and returns that period or zero. It crosses the link as Up.Period.
func (p Piece) WithoutRate() (Piece, sample.Time) {
	for i, g := range p.Gaps {
		if period, ok := g.Period(); ok && g.Unknown.Span == p.Span {
			p.Gaps = slices.Delete(slices.Clone(p.Gaps), i, i+1)
			return p, period
		}
	}
	return p, 0
}

// WithoutTimed takes each TimedNote from a piece, and reports whether it had one. That crosses the link as Up.Timed.
func (p Piece) WithoutTimed() (Piece, bool) {
	had := len(p.Gaps)
	p.Gaps = slices.DeleteFunc(slices.Clone(p.Gaps), func(g Gap) bool { return g.Caveat != nil && g.Caveat.Timing == AsSent })
	return p, len(p.Gaps) < had
}
