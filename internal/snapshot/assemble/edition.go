package assemble

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Replacement is a span of a group in which late samples have changed what was stored first.
//
// Everywhere else the first piece to fill a span counts. Pieces are only ever added, so a sheet's
// unfilled spans and replacements name the same samples for ever.
type Replacement struct {
	Place
	Span    sample.Span
	Edition uint64 // The first piece of this edition counts.
}

// Choice says which of a group's pieces a revision is made of.
type Choice struct {
	Unfilled sample.Spans
	Replaced []Replacement
}

// shares returns, for each piece, the part of a span that is read from it.
// It fails if one that counts is damaged, and no other of its edition can stand in.
func (c Choice) shares(pieces []records.Piece, span sample.Span) ([]sample.Spans, error) {
	shares := make([]sample.Spans, len(pieces))
	covered, reserved := c.Unfilled, slices.Clone(c.Replaced)
	var damaged sample.Spans
	for i := range pieces {
		p := &pieces[i]
		own := held(p).Clip(span).Minus(covered)
		for _, r := range reserved {
			if r.Edition != p.Mark.Edition {
				own = own.Minus(sample.Spans{r.Span})
			}
		}
		if !isDamaged(p) {
			shares[i], covered = own, covered.Union(own)
			continue
		}
		damaged = damaged.Union(own)
		for _, lost := range own {
			reserved = append(reserved, Replacement{Span: lost, Edition: p.Mark.Edition})
		}
	}
	if len(damaged.Minus(covered)) > 0 {
		return nil, ErrDamaged
	}
	return shares, nil
}

func isDamage(g records.Gap) bool { return g.Reason == Damaged }

func isDamaged(p *records.Piece) bool { return slices.ContainsFunc(p.Gaps, isDamage) }

// held is the part of a piece that was stored with every sample, whether or not it can be read now.
func held(p *records.Piece) sample.Spans {
	stored := records.Piece{Span: p.Span, Gaps: slices.DeleteFunc(slices.Clone(p.Gaps), isDamage)}
	return stored.Filled()
}

// whole names the samples of a piece that has no gap. A copy and the piece that follows it have the same.
type whole struct {
	span   sample.Span
	digest uint64
}

// wholeOf returns zero for any other piece.
func wholeOf(p *records.Piece) whole {
	if p.HasGaps() || !p.Mark.Given() {
		return whole{}
	}
	return whole{p.Span, p.Mark.Digest}
}

// repeats reports whether two pieces have the same samples, and say nothing of them but their rate.
func repeats(a, b *records.Piece) bool {
	saysMore := func(g records.Gap) bool {
		_, isRate := g.Period()
		return !isRate
	}
	return wholeOf(a) == wholeOf(b) && wholeOf(a) != (whole{}) && !slices.ContainsFunc(a.Gaps, saysMore) && !slices.ContainsFunc(b.Gaps, saysMore)
}

// claim is a span for which one piece counts.
type claim struct {
	span     sample.Span
	piece    *decoded
	edition  uint64 // The highest that has the same samples.
	replaces bool
	// doubted says that the piece has no samples there, and lets none of an earlier edition stand in.
	doubted bool
}

// decoded is a piece with its runs.
type decoded struct {
	*records.Piece
	runs []byte
}

// settle decides which piece counts where. It takes them in the order in which they were stored.
func settle(pieces []decoded) []claim {
	var claims []claim
	var claimed sample.Spans
	for i := range pieces {
		p := &pieces[i]
		own := held(p.Piece)
		var next []claim
		for _, c := range claims {
			next = c.contest(next, p, own.Clip(c.span))
		}
		for _, span := range own.Minus(claimed) {
			next = append(next, claim{span: span, piece: p, edition: p.Mark.Edition})
		}
		claims, claimed = next, claimed.Union(own)
		if doubted := p.Doubted(); len(doubted) > 0 {
			claims, claimed = withdraw(claims, claimed, p, doubted), claimed.Union(doubted)
		}
	}
	return slices.DeleteFunc(claims, func(c claim) bool { return c.doubted })
}

// withdraw takes some spans from the claims of earlier editions than a piece's, but for their real samples.
func withdraw(claims []claim, claimed sample.Spans, by *decoded, doubted sample.Spans) (next []claim) {
	taken := doubted.Minus(claimed)
	for _, c := range claims {
		var lost sample.Spans
		if c.edition < by.Mark.Edition {
			lost = withoutRealInstants(doubted.Clip(c.span), c.piece.runs)
		}
		taken = taken.Union(lost)
		for _, c.span = range lost.Holes(c.span) {
			next = append(next, c)
		}
	}
	for _, span := range taken {
		next = append(next, claim{span: span, piece: by, edition: by.Mark.Edition, doubted: true})
	}
	return next
}

// withoutRealInstants takes out of some spans the times of the samples that are not restated.
func withoutRealInstants(spans sample.Spans, runs []byte) sample.Spans {
	if len(spans) == 0 {
		return nil
	}
	var instants sample.Spans
	hull := spans[0].Hull(spans[len(spans)-1])
	for r := range sample.Runs(runs) {
		for row := range r.Count {
			if t := r.Time(row); hull.Has(t) && r.QualityAt(row, 0)&sample.Restated == 0 {
				instants = instants.Add(sample.Span{From: t - 1, To: t})
			}
		}
	}
	return spans.Minus(instants)
}

// contest appends what becomes of a claim when a later piece has some of its span too.
func (c claim) contest(claims []claim, rival *decoded, overlap sample.Spans) []claim {
	add := func(spans sample.Spans, c claim) {
		for _, c.span = range spans {
			claims = append(claims, c)
		}
	}
	edition := rival.Mark.Edition
	standsIn := isDamaged(c.piece.Piece) && edition == c.piece.Mark.Edition
	switch {
	case c.doubted && edition >= c.edition:
		add(overlap, claim{piece: rival, edition: edition, replaces: true})
	case c.doubted:
		overlap = nil
	case len(overlap) > 0 && edition > c.edition:
		changed := differences(c.piece, rival, overlap)
		add(changed, claim{piece: rival, edition: edition, replaces: true})
		add(overlap.Minus(changed), claim{piece: c.piece, edition: edition, replaces: c.replaces})
	case standsIn:
		add(overlap, claim{piece: rival, edition: c.edition, replaces: c.replaces})
	default:
		overlap = nil
	}
	add(overlap.Holes(c.span), c)
	return claims
}

// differences returns spans that hold every time at which two pieces have other samples.
// Each window that meets one of them has such a time.
func differences(a, b *decoded, within sample.Spans) sample.Spans {
	if isDamaged(a.Piece) || isDamaged(b.Piece) {
		return within
	}
	var changed sample.Spans
	for _, span := range within {
		if sample.Digest(a.runs, span) == sample.Digest(b.runs, span) {
			continue
		}
		was, is := digestsByTime(a.runs, span), digestsByTime(b.runs, span)
		for t, digest := range is {
			was[t] -= digest
		}
		maps.DeleteFunc(was, func(_ sample.Time, rest uint64) bool { return rest == 0 })
		var near sample.Span
		for _, t := range slices.Sorted(maps.Keys(was)) {
			if t-near.To > plan.After {
				changed, near = changed.Add(near), sample.Span{From: t - 1}
			}
			near.To = t
		}
		changed = changed.Add(near)
	}
	return changed
}

func digestsByTime(runs []byte, span sample.Span) map[sample.Time]uint64 {
	digests := map[sample.Time]uint64{}
	var encoded []byte
	for whole := range sample.Runs(runs) {
		r := whole.Clip(span)
		for i := range r.Count {
			row := r.Rows(i, i+1)
			encoded = row.Append(encoded[:0])
			digests[row.Start] += sample.Digest(encoded, span)
		}
	}
	return digests
}

// Disputed returns the spans in which the last of some pieces may change a record that awaits
// nothing more. It needs only their spans, gaps and marks.
func Disputed(earlier []records.Piece, last *records.Piece) sample.Spans {
	var disputed sample.Spans
	own := held(last)
	for i := range earlier {
		old := &earlier[i]
		overlap := old.Span.Clip(last.Span)
		if overlap.Empty() || repeats(old, last) {
			continue
		}
		if last.Mark.Edition > old.Mark.Edition {
			disputed = disputed.Union(own.Union(last.Doubted()).Clip(overlap).Minus(held(old).Holes(overlap)))
		}
		for _, gap := range old.Gaps {
			if !gap.Open {
				disputed = disputed.Union(finalGaps(last, gap.Reason).Holes(gap.Span.Clip(overlap)))
			}
		}
	}
	return disputed
}

// finalGaps returns where a piece has a final gap for some reason.
func finalGaps(p *records.Piece, reason records.Reason) (spans sample.Spans) {
	for _, gap := range p.Gaps {
		if !gap.Open && gap.Reason == reason {
			spans = spans.Add(gap.Span)
		}
	}
	return spans
}
