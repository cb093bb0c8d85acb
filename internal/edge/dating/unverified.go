package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Near a step, a piece that is not live may fit under two offsets. Dating chooses one, and says that it is a choice.
// Its arrival must not vouch for it: a fast clock's sample that was held for as long seems to come on time.

// markUnverified marks those pieces.
func (c *Course) markUnverified() {
	var before *piece
	var loose run
	for _, r := range c.runs {
		from, to := r.tied()
		if loose = append(loose, r[:from]...); from < to {
			c.markBetween(before, loose, r[from])
			before, loose = r[to-1], nil
		}
		loose = append(loose, r[to:]...)
	}
	c.markBetween(before, loose, nil)
}

// tied returns the part of a run that is live, or has no weak link to what is. One piece of a backlog can seem live by chance, which ties nothing.
func (r run) tied() (from, to int) {
	from, to = slices.IndexFunc(r, func(p *piece) bool { return p.live }), len(r)
	if from < 0 || !r[from].settled && r[to-1].arrived-r[from].arrived < likelyAfter {
		return 0, 0
	}
	for !r[to-1].live {
		to--
	}
	if to == from+1 && !r[from].settled && r.leastLag() < r[from].lag()-Tolerance {
		return 0, 0
	}
	for from > 0 && !r[from].weak {
		from--
	}
	for to < len(r) && !r[to].weak {
		to++
	}
	return from, to
}

// markBetween takes the pieces that lie between two that are tied. Either of those may be nil.
func (c *Course) markBetween(before *piece, loose run, after *piece) {
	under := func(p *piece, offset sample.Time) sample.Span {
		return sample.Span{From: p.first + offset - c.step, To: p.last + offset}
	}
	offsets := []sample.Time{c.terms.offsetBy(c.terms.Settled)}
	var taken sample.Spans
	if before != nil {
		offsets[0], taken = before.offset, taken.Add(sample.Span{From: -sample.Forever, To: before.last + before.offset})
	}
	if after != nil {
		offsets, taken = append(offsets, after.offset), taken.Add(sample.Span{From: under(after, after.offset).From, To: sample.Forever})
	}
	for _, p := range loose {
		offsets = append(offsets, p.offset)
	}
	if after == nil && len(loose) > 0 {
		offsets = append(offsets, leapsAt(c.terms.Clocks, loose[0])...)
	}
	slices.Sort(offsets)
	offsets = slices.Compact(offsets)
	mayHave := func(p *piece, offset sample.Time) bool {
		return !OnTime(offset, p.offset) && !InFuture(p.lag(), offset)
	}
	for _, p := range loose {
		if !slices.ContainsFunc(offsets, func(offset sample.Time) bool { return mayHave(p, offset) }) {
			taken.Put(under(p, p.offset))
		}
	}
	for _, p := range loose {
		p.unverified = p.unverified || slices.ContainsFunc(offsets, func(offset sample.Time) bool { return mayHave(p, offset) && hasRoom(taken, under(p, offset)) })
	}
	loose.markTwins()
	loose.markLeadUp(before, after)
}

// markLeadUp takes the loose pieces between two live ones with one offset. If the lag of those has changed, a wrong clock has
// taken small steps. Another in a gap that leads up to the second may add up to more than Tolerance.
func (r run) markLeadUp(before, after *piece) {
	if len(r) == 0 || before == nil || after == nil || after.offset == 0 || after.offset != before.offset {
		return
	}
	gap := after.first - r[len(r)-1].last
	if gap <= Tolerance && distance(after.chain.pieces.leastLag(), after.offset)+gap > Tolerance+steadyWithin {
		r[len(r)-1].unverified = true
	}
}

// leapsAt returns the offsets of the fast clocks that other sensors have shown, from about a piece's stamps and arrival.
// Its own sensor may have paused before it could show that too.
func leapsAt(clocks []records.Clock, p *piece) (offsets []sample.Time) {
	for _, c := range clocks {
		if c.IsFast() && OnTime(c.At, p.arrived) && c.From >= p.first-Tolerance && c.From+c.Offset <= p.first {
			offsets = append(offsets, c.Offset)
		}
	}
	return offsets
}

// markTwins marks the pieces that lie on a marked one, since the two could change places.
func (r run) markTwins() {
	var marked sample.Spans
	for i, p := range r {
		if p.unverified {
			marked.Put(r[i : i+1].span())
		}
	}
	for i, p := range r {
		p.unverified = p.unverified || p.weak && !hasRoom(marked, r[i:i+1].span())
	}
}
