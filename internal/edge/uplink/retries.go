package uplink

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A silence of up to longestMiss, with samples on both sides, is a few readings that the source has missed.
	longestMiss = 5 * sample.Second
	// All of those together are pulled again no more often than missEvery, but for a burst of missBurst.
	missEvery, missBurst = 20 * sample.Millisecond, 2 * sample.Second
	// Those that have no turn are closed within closingTime of their limit.
	closingTime = 2 * sample.Minute
)

// retryGaps plans the next pulls of a piece's open gaps, of which those in told need not be sent again.
//
// A storm can have tens of thousands of missed readings. If one does come, the ledger lists it as late, so most are pulled only to close them.
func (s *scheduler) retryGaps(p *pull, piece *records.Piece, open, told sample.Spans, now sample.Time) {
	sh := s.group(p.group)
	var left sample.Spans
	for _, gap := range piece.Gaps {
		switch {
		case !sh.isMiss(gap) || !open.Covers(gap.Span) || !told.Covers(gap.Span):
		case s.missesUntil < now+missBurst:
			s.missesUntil = max(s.missesUntil, now) + missEvery
		default:
			left.Put(gap.Span)
		}
	}
	soon := askAgainAt(piece.Span, now)
	if len(left) > 0 {
		s.closingAfter = (s.closingAfter + sample.Time(len(left))*missEvery) % closingTime
		s.retry(p, left, max(soon, piece.Span.To+records.SilentLimit+s.closingAfter))
	}
	if open = open.Minus(left); len(open) > 0 {
		s.retry(p, open, soon)
	}
}

func (sh *shipped) isMiss(gap records.Gap) bool {
	isShort := gap.Open && gap.Reason == records.SourceSilent && !gap.Span.Empty() && gap.Span.Len() <= longestMiss
	return isShort && sh.filled.Meets(sample.Span{From: gap.Span.From - longestMiss, To: gap.Span.From}) &&
		sh.filled.Meets(sample.Span{From: gap.Span.To, To: gap.Span.To + longestMiss})
}

// askAgainAt is when to pull a span that is still missing. The longer it has been, the less often.
// Long pauses end by the clock, so that a record's gaps get their news together, and make one revision.
func askAgainAt(span sample.Span, now sample.Time) sample.Time {
	pause := max((now-span.To)/20, sample.Second)
	for _, every := range []sample.Time{30 * sample.Second, 15 * sample.Second, 5 * sample.Second} {
		if pause >= every {
			return (now/every + 1) * every
		}
	}
	return now + pause
}

// isOnItsWay reports whether headquarters has yet to answer a piece with some of a span.
func (sh *shipped) isOnItsWay(span sample.Span) bool {
	return slices.ContainsFunc(sh.unanswered, func(sent sentPiece) bool { return !sent.span.Clip(span).Empty() })
}
