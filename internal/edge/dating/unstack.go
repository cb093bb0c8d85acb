package dating

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock that steps back shows some stamps twice. In a shuffled backlog, chains can cross from one run to the other
// at any of those, and so give both samples of a stamp one offset. One of the two belongs in the hole that this leaves.

// unstack moves it there, and marks both. pieceOf returns nil for a sample that is in no piece.
func (c *Course) unstack(samples []Sample, pieces []piece, pieceOf func(int) *piece) {
	steps := stepsBack(pieces, c.terms)
	if len(steps) == 0 || hasCoarseStamps(samples, steps, pieceOf) {
		return
	}
	var byTime []int
	for i := range samples {
		if pieceOf(i) != nil {
			byTime = append(byTime, i)
		}
	}
	slices.SortStableFunc(byTime, func(a, b int) int { return cmp.Compare(samples[a].farm(), samples[b].farm()) })
	around := func(t sample.Time) sample.Span { return sample.Span{From: t - c.step*2/3, To: t + c.step*2/3} }
	filled := map[sample.Time]sample.Spans{} // The stamps under each offset.
	for _, i := range byTime {
		stamps := filled[samples[i].Offset]
		stamps.Put(around(samples[i].Stamp))
		filled[samples[i].Offset] = stamps
	}
	moves := func(i int) bool {
		s := &samples[i]
		for _, step := range steps {
			if other, found := step.across(s); found && !pieceOf(i).live && !filled[other].Meets(instant(s.Stamp)) {
				s.Offset, filled[other] = other, filled[other].Add(around(s.Stamp))
				c.unstacked = c.unstacked.Add(around(s.farm()))
				return true
			}
		}
		return false
	}
	last := map[sample.Time]int{} // The latest sample that stays under each offset.
	for _, i := range byTime {
		offset := samples[i].Offset
		under, found := last[offset]
		apart := samples[i].Stamp - samples[under].Stamp
		if last[offset] = i; !found || pieceOf(under) == pieceOf(i) && apart > 0 || apart > c.step/2 {
			continue
		}
		goes, stays := i, under
		if len(pieceOf(goes).chain.pieces) > len(pieceOf(stays).chain.pieces) {
			goes, stays = stays, goes
		}
		for range 2 {
			if moves(goes) {
				samples[goes].Unverified, last[offset] = true, stays
				samples[stays].Unverified = samples[stays].Unverified || !pieceOf(stays).live
				break
			}
			goes, stays = stays, goes
		}
	}
	for _, step := range steps {
		if !step.mayBeInAPiece(pieces) {
			continue
		}
		for _, i := range byTime {
			s := &samples[i]
			if other, found := step.across(s); found && !pieceOf(i).live && filled[other].Meets(instant(s.Stamp)) {
				s.Unverified = true
			}
		}
	}
}

// mayBeInAPiece reports whether a message of its backlog passes over a stretch of one run that others have.
// Another may then have passed over just as much as the step, and so gone from one run to the other with no break.
func (b stepBack) mayBeInAPiece(pieces []piece) bool {
	for i := 1; i < len(pieces); i++ {
		p, next := &pieces[i-1], &pieces[i]
		if p.live || p.arrived != next.arrived || p.offset != next.offset || !b.within.Has(p.last+p.offset) || next.first-p.last <= Tolerance {
			continue
		}
		if rest := p.chain.pieces[p.place+1:]; len(rest) > 0 && !rest[0].afterGap && rest[0].arrived != p.arrived {
			return true
		}
	}
	return false
}

// hasCoarseStamps reports whether neighbours in a piece share stamps with no step. A piece that goes from one run to the other may repeat one.
func hasCoarseStamps(samples []Sample, steps []stepBack, pieceOf func(int) *piece) bool {
	var repeated *piece
	for i := 1; i < len(samples); i++ {
		p, s := pieceOf(i), &samples[i]
		if p == nil || p != pieceOf(i-1) || s.Stamp != samples[i-1].Stamp {
			continue
		}
		explains := func(step stepBack) bool { _, found := step.across(s); return found }
		if p == repeated || p.live || !slices.ContainsFunc(steps, explains) {
			return true
		}
		repeated = p
	}
	return false
}

// stepBack is a time in which a sensor was not live, and its offset grew from one to another.
type stepBack struct {
	within   sample.Span
	from, to sample.Time
}

func stepsBack(pieces []piece, terms Terms) (steps []stepBack) {
	offset, reached := terms.offsetBy(terms.Settled), -sample.Forever
	for _, p := range livePieces(pieces) {
		if p.offset >= offset+Tolerance {
			steps = append(steps, stepBack{sample.Span{From: reached, To: p.arrived}, offset, p.offset})
		}
		offset, reached = p.offset, p.last+p.offset
	}
	return steps
}

// across returns the offset that would put a sample on the step's other side.
func (b stepBack) across(s *Sample) (other sample.Time, found bool) {
	other = b.from + b.to - s.Offset
	return other, (s.Offset == b.from || s.Offset == b.to) && b.within.Has(s.Stamp+other) && !InFuture(s.lag(), other)
}
