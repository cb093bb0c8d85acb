package dating

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// lender finds offsets for the runs that were never live, such as the parts of a backlog between its gaps.
type lender struct {
	Terms
	step   sample.Time
	live   []*piece     // In order of arrival.
	runs   []run        // Those that have their offsets,
	filled sample.Spans // and their farm times.
	// proofs are the last few runs that no neighbour's offset would keep out of the future, and that so proved their own.
	proofs []run
}

// borrow gives offsets to some runs, beside those that live pieces lead, and returns them all.
func borrow(runs, led []run, pieces []piece, step sample.Time, terms Terms) []run {
	if len(runs) == 0 {
		return led
	}
	l := lender{Terms: terms, step: step, live: livePieces(pieces)}
	for _, r := range led {
		l.add(r)
	}
	// Those that show most of an error go first. Of the rest, the longest have the least choice.
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(a.leastLag(), b.leastLag()) })
	var rest []run
	for _, r := range runs {
		if InFuture(r.leastLag(), l.usual(r)) {
			l.place(r)
		} else {
			rest = append(rest, r)
		}
	}
	slices.SortStableFunc(rest, func(a, b run) int { return cmp.Compare(b.under(0).Len(), a.under(0).Len()) })
	for _, r := range rest {
		l.place(r)
	}
	l.markGoneOver(rest)
	return l.runs
}

func livePieces(pieces []piece) (live []*piece) {
	for i := range pieces {
		if pieces[i].live {
			live = append(live, &pieces[i])
		}
	}
	return live
}

// neighbours returns the live pieces that came just before and after a run began to. Either may be nil.
func (l *lender) neighbours(r run) (before, after *piece) {
	i := sort.Search(len(l.live), func(i int) bool { return l.live[i].arrived >= r[0].arrived && !l.live[i].settled })
	if i > 0 {
		before = l.live[i-1]
	}
	if i < len(l.live) {
		after = l.live[i]
	}
	// A backlog's newest part may come first, and be live. Its older runs lie before all of that chain.
	if before != nil && after != nil && before.chain == after.chain && before.chain.pieces[0].first > r[len(r)-1].last && before.offset < 0 {
		for ; i > 0 && l.live[i-1].chain == after.chain; i-- {
			before = l.live[max(0, i-2)]
		}
	}
	return before, after
}

// usual returns the offset that a run has if its clock has not stepped.
func (l *lender) usual(r run) sample.Time {
	if p := cmp.Or(l.neighbours(r)); p != nil {
		return p.offset
	}
	return l.offsetBy(l.Settled)
}

// place gives a run its offset. If none fits, it may be parts of two that share their stamps, joined where both were cut.
func (l *lender) place(r run) {
	const mostProofs = 8
	lag := r.leastLag()
	offset, fits := l.fit(r)
	if !fits {
		if at := l.seam(r); at > 0 {
			l.place(r[:at])
			l.place(r[at:])
			return
		}
		offset, fits = l.fitBefore(r)
	}
	offers, floor := l.offers(r)
	prompt := slices.IndexFunc(offers, func(offset sample.Time) bool { return distance(lag, offset) <= steadyWithin })
	var own sample.Time // The offset that it would have with no neighbour.
	if InFuture(lag, 0) {
		own = Shared(l.Clocks, lag)
	}
	mayBeRight := r.under(own).From >= floor
	switch {
	case fits:
		r.setOffset(offset)
	case prompt >= 0 && r[0].first == r[len(r)-1].last: // A gateway states its latest sample on connecting, and may send it again.
		r.setOffset(offers[prompt])
	case OnTime(lag, 0) && hasRoom(l.filled, r.under(Tolerance)): // A fast clock's run is dated late by its delay.
		r.setOffset(0)
	case !InFuture(lag, l.usual(r)) && (!mayBeRight || r.under(l.usual(r)).From >= floor-FarBack):
		r.setOffset(l.usual(r))
		l.markOverlaid(r)
	case !InFuture(lag, 0):
		r.setOffset(0)
		l.markOverlaid(r)
	default:
		r.setOffset(own)
		l.proofs = append(l.proofs[max(0, len(l.proofs)-mostProofs):], r)
	}
	l.add(r)
}

// markOverlaid marks a run that ends on a later one. Either its clock was fast, or that one's is slow.
func (l *lender) markOverlaid(r run) {
	own := r.span()
	endsOnOne := slices.ContainsFunc(l.runs, func(other run) bool {
		isLater := other.span().From > own.From || other[0].arrived >= r[len(r)-1].arrived
		return isLater && other.span().Has(own.To) && own.To-other.span().From > Tolerance && r.liesOn(other)
	})
	if endsOnOne && !l.isStepUnknown {
		r.markUnverified()
	}
}

// markGoneOver marks the pieces that one of some runs has gone well back over, and ends on. The clock has stepped back after
// those, so whatever their stamps lead up to may be of another run.
func (l *lender) markGoneOver(runs []run) {
	if l.step > l.period*3/2 { // A piece may then have room for another's samples.
		return
	}
	for _, r := range runs {
		for _, other := range l.runs {
			came := slices.IndexFunc(other, func(p *piece) bool { return p.live || p.arrived > r[0].arrived })
			if came <= 0 || other[came].live || !other[came].afterGap {
				continue
			}
			first, end := other[:came], r[len(r)-1:].under(0)
			endsOnOne := slices.ContainsFunc(first, func(p *piece) bool { return run{p}.under(0).Clip(end).Len() > l.step/2 })
			if endsOnOne && r.offset() == first.offset() && first.under(0).To-r[0].first > Tolerance {
				first.markUnverified()
			}
		}
	}
}

func (r run) markUnverified() {
	for _, p := range r {
		p.unverified = true
	}
}

// liesOn reports whether two runs have samples for the same times. Those of one shuffled backlog may only fill each other's gaps.
func (r run) liesOn(other run) bool {
	// Where pieces are single samples, a run with no gap has no room for another's.
	filled := func(r run, i int) sample.Span {
		if i+1 < len(r) && !r[i+1].afterGap {
			return sample.Span{From: r[i].first + r.offset() - 1, To: r[i+1].first + r.offset()}
		}
		return r[i : i+1].span()
	}
	for i, j := 0, 0; i < len(r) && j < len(other); {
		switch a, b := filled(r, i), filled(other, j); {
		case !a.Clip(b).Empty():
			return true
		case a.To < b.To:
			i++
		default:
			j++
		}
	}
	return false
}

func (l *lender) add(r run) {
	l.runs = append(l.runs, r)
	for from, i := 0, 1; i <= len(r); i++ {
		if i == len(r) || r[i].bridged {
			l.filled.Put(r[from:i].span())
			from = i
		}
	}
}

// fit returns the likeliest offset that puts a run neither in the future nor on other samples.
func (l *lender) fit(r run) (_ sample.Time, found bool) {
	lag := r.leastLag()
	offsets, floor := l.offers(r)
	before, after := l.neighbours(r)
	isBrief := before != nil && after != nil && r[len(r)-1].arrived-r[0].arrived < likelyAfter
	if isBrief && after.offset < before.offset && lag < min(before.lag(), before.offset)-steadyWithin {
		offsets = slices.Insert(offsets, 0, after.offset) // It came sooner than the clock of before would allow.
	}
	for _, offset := range offsets {
		if !InFuture(lag, offset) && r.under(offset).From >= floor && hasRoom(l.filled, r.under(offset)) {
			return offset, true
		}
	}
	return 0, false
}

// fitBefore returns the offset of settled samples that a run leads up to, if that leaves it room. No chain has such a link.
func (l *lender) fitBefore(r run) (_ sample.Time, found bool) {
	for _, next := range l.runs {
		leadsUp := next[0].settled && followsOn(r[len(r)-1].last+1, next[0].first, l.step)
		if leadsUp && !InFuture(r.leastLag(), next.offset()) && hasRoom(l.filled, r.under(next.offset())) && l.filled[0].From < r.under(next.offset()).From {
			return next.offset(), true
		}
	}
	return 0, false
}

// seam returns a weak link of a run, on each side of which another offset fits, or zero.
func (l *lender) seam(r run) int {
	for at, tries := 1, 16; at < len(r) && tries > 0; at++ {
		if !r[at].weak {
			continue
		}
		before, fitsBefore := l.fit(r[:at])
		if after, fitsAfter := l.fit(r[at:]); fitsBefore && fitsAfter && before != after {
			return at
		}
		tries--
	}
	return 0
}

// offers returns the offsets that a run may have, the likeliest first, and a farm time that it can't have begun before.
func (l *lender) offers(r run) (offsets []sample.Time, floor sample.Time) {
	const longestGap = sample.Minute // In the samples of one clock.
	floor = -sample.Forever
	before, after := l.neighbours(r)
	if before != nil {
		offsets, floor = append(offsets, before.offset), before.chain.pieces[0].first+before.offset
	}
	if after != nil {
		offsets = append(offsets, after.offset)
	}
	if before == nil && after != nil { // What was live before a pause may have been left out, and the ledger has its offset.
		offsets = append(offsets, l.offsetBy(l.Settled))
	}
	slices.Sort(offsets)
	slices.Reverse(offsets)
	offsets = append(offsets, l.usual(r), records.LastAdminClock(l.Clocks).Offset, 0)
	own := r.under(0)
	for _, proof := range l.proofs {
		if other := proof.under(0); other.From-own.To <= longestGap && own.From-other.To <= longestGap {
			offsets = append(offsets, proof.offset())
		}
	}
	// A sensor that pauses just after a step has not shown its size, but others may have.
	for _, offset := range stepsSince(l.Clocks, r[0].arrived, l.usual(r)) {
		if before != nil && r.followsAtOnce(before.chain.pieces.under(before.offset).To, offset) {
			offsets = append(offsets, offset)
		}
	}
	return offsets, floor
}

// followsAtOnce reports whether an offset has it begin at about some farm time.
func (r run) followsAtOnce(end, offset sample.Time) bool { return OnTime(r.under(offset).From, end) }

func hasRoom(filled sample.Spans, span sample.Span) bool {
	var overlap sample.Time
	for _, part := range filled.Clip(span) {
		overlap += part.Len()
	}
	return overlap <= min(Tolerance, span.Len()/2)
}
