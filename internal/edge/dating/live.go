package dating

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// beats returns the piece with the least lag in each quarter of a second, so that the work of steadyFrom doesn't grow with the rate of messages.
func beats(pieces []piece) (list []*piece) {
	const slot = steadyWithin / 2
	var began sample.Time
	var farms pacing
	for i := range pieces {
		p, since := &pieces[i], farms.since
		if p.worth = max(p.worth, farms.weigh(p)); farms.since != since { // The lag that those suggested has not held.
			for len(list) > 0 && list[len(list)-1].worth == suggests {
				list = list[:len(list)-1]
			}
		}
		switch n := len(list); {
		case p.worth == showsNothing, p.settled:
		case n == 0 || p.arrived-began >= slot:
			list, began = append(list, p), p.arrived
		case p.lag() < list[n-1].lag():
			list[n-1] = p
		}
	}
	return list
}

// steadiness is how a piece's lag has held since it came.
type steadiness struct {
	held     sample.Time // For how long, as far as that matters.
	leastLag sample.Time // In the first liveAfter.
	lasts    bool        // It holds up to the last arrival.
}

// steadyFrom returns that of the first of some beats. A backlog may pass through one lag twice, so beyond a first answer it must be met in between too.
func steadyFrom(beats []*piece, step sample.Time) steadiness {
	const furthest = 256
	// A slow sensor has no sample just before most flushes, so its lag wanders above the least.
	wander := min(max(step/2, steadyWithin), Tolerance)
	from, wentBack := beats[0], false
	s, met, longestWait := steadiness{leastLag: from.lag()}, from.arrived, sample.Time(0)
	for _, p := range beats[1:min(len(beats), furthest)] {
		if p.lag() < from.lag()-steadyWithin || s.held >= sureAfter {
			s.lasts = false
			break
		}
		wentBack = p.chain != from.chain && (wentBack || p.chain.pieces[0].first < from.last)
		if p.lag() > from.lag()+wander || wentBack || p.outOfTurn {
			continue
		}
		if s.held < liveAfter {
			s.leastLag = min(s.leastLag, p.lag())
		}
		met, longestWait = p.arrived, max(longestWait, p.arrived-met)
		held := met - from.arrived
		if longestWait > held*2/3 || p.worth == suggests {
			held = min(held, likelyAfter)
		}
		s.held, s.lasts = max(s.held, held), beats[len(beats)-1].arrived-met <= steadyWithin
	}
	return s
}

// era is a sensor's latest live pieces that have had one lag and offset.
type era struct {
	chains []*chain
	clocks []records.Clock
	admin  records.Clock // The last word of one. Its offset takes the place of zero.
	far    sample.Time
	step   sample.Time
	period sample.Time // The declared one.
	prior  sample.Time // The offset before all the pieces.

	last    *piece // Nil before the first.
	lag     sample.Time
	settled bool // It began with pieces that were.
}

// dateLive marks the live pieces, and gives them their offsets. It returns the last that is beyond doubt, and whether a declaration shows a later step back.
func dateLive(pieces []piece, chains []*chain, step sample.Time, terms Terms) (proved *piece, showsStep bool) {
	e := era{clocks: terms.Clocks, admin: records.LastAdminClock(terms.Clocks), prior: terms.offsetBy(terms.Settled), far: FarBack + 2*step, step: step, settled: true}
	e.chains, e.period = chains, terms.period
	for i := range pieces {
		p := &pieces[i]
		p.live = p.settled
		if p.settled && (e.last == nil || p.last+p.offset >= e.last.last+e.last.offset) {
			e.last, e.lag, p.chain.lastLive = p, p.lag(), p
		}
	}
	for i := range pieces { // The last may be only the start of a flush.
		if p := &pieces[i]; p.settled && p.offset == e.last.offset && p.arrived >= e.last.arrived-sureAfter {
			e.lag = min(e.lag, p.lag())
		}
	}
	if e.last != nil && !e.isFarBack(e.lag, e.last.offset) {
		proved = e.last
	}
	for all := beats(pieces); len(all) > 0; all = all[1:] {
		p, s := all[0], steadyFrom(all, step)
		if s.held < likelyAfter || p.outOfTurn {
			continue
		}
		offset, needs, isNew := e.offsetOf(p, s.leastLag)
		// A first answer to a step back stands through a pause or a backlog, unless it is disproved.
		isLess := func(later *piece) bool { return later.lag() < p.lag()-steadyWithin }
		stands := s.lasts || needs == likelyAfter && offset > e.last.offset && !slices.ContainsFunc(all, isLess) && !e.isOfFastRun(p)
		if needs <= liveAfter && s.held < liveAfter && OnTime(s.leastLag, offset) && e.isCutShort(p, s.leastLag) {
			needs, stands = likelyAfter, true
		}
		if s.held < needs || s.held < liveAfter && !stands || isNew && e.onlyPasses(p, offset) {
			continue
		}
		p.live, p.offset, p.chain.lastLive, e.last = true, offset, p, p
		if isNew {
			e.lag, e.settled = s.leastLag, false
		}
		if s.held >= liveAfter {
			proved = p
		}
	}
	for i := range pieces {
		if p := &pieces[i]; p.leads != 0 {
			p.live, p.offset, p.chain.lastLive = true, p.leads, p
		}
	}
	e.takeOver(pieces)
	back, showsStep := e.stepInOrder(pieces)
	if !showsStep {
		back, showsStep = e.stepOverFinal(pieces, terms)
	}
	if showsStep && !terms.hasResends {
		back.date()
	}
	return proved, showsStep
}

// onlyPasses reports whether a piece of the last live chain has its new lag by chance, since that is a later chain's.
// A gap may have cut its flush short. Or its fast clock was put right further on, where that chain has its stamps again.
func (e *era) onlyPasses(p *piece, offset sample.Time) bool {
	if e.last == nil || p.chain != e.last.chain || e.last.offset >= 0 {
		return false
	}
	rest := p.chain.pieces[p.place:]
	if offset == e.last.offset {
		return rest[len(rest)-1].arrived-p.arrived < likelyAfter
	}
	return offset == doubtful && slices.ContainsFunc(e.chains, func(c *chain) bool {
		return c != p.chain && c.pieces[0].arrived > p.arrived && c.pieces.under(0).Clip(rest.under(0)).Len() > Tolerance && OnTime(c.pieces.leastLag(), 0)
	})
}

// isOfFastRun reports whether a piece follows on from a fast clock's, and a run that began after it has its stamps too.
// That run is then the one of the clock put right, and this piece was only as late as its clock was fast.
func (e *era) isOfFastRun(p *piece) bool {
	return e.last.offset < 0 && p.chain == e.last.chain && slices.ContainsFunc(e.chains, func(c *chain) bool {
		stamps := c.pieces.under(0)
		return c != p.chain && c.pieces[0].arrived > p.arrived && stamps.Has(p.first) && stamps.Len() > Tolerance
	})
}

// isFarBack reports whether a live source is too late for its offset to be believed.
func (e *era) isFarBack(lag, offset sample.Time) bool { return lag-offset > e.far && !e.isBelieved() }

// isBelieved reports whether an admin has said that the stamps are right, however late they come.
func (e *era) isBelieved() bool { return e.admin.At != 0 && e.admin.Offset == 0 }

// offsetOf returns the offset that a piece has if its lag holds for some time, and whether it then begins an era.
func (e *era) offsetOf(p *piece, lag sample.Time) (offset, needs sample.Time, isNew bool) {
	if e.last == nil && OnTime(lag, e.prior) {
		return e.prior, liveAfter, true
	}
	if e.last == nil {
		return e.afresh(p, lag), liveAfter, true
	}
	was := e.last.offset
	unbroken := p.chain == e.last.chain && p.chain.lastWeak(e.last.place, p.place) == 0
	putRight := !unbroken && was != 0 && OnTime(lag, 0) && (was == doubtful || distance(lag, was) > sample.Second)
	// A slew or a backlog may have brought the era to this lag, so keeping it shows nothing.
	mayBeRight := unbroken && was < 0 && OnTime(lag, 0) && !OnTime(lag, was) && p.chain.pieces.under(0).To-p.last >= liveAfter-steadyWithin
	switch {
	case InFuture(p.lag(), was), unbroken && p.chain.reach(e.last, p.place) < p.place:
		return e.afresh(p, lag), liveAfter, true
	case OnTime(lag, e.lag) && e.settled && e.isFarBack(lag, was):
		return Shared(e.clocks, lag), sureAfter, true
	case (e.keepsItsLag(p, lag) || OnTime(lag, was)) && !putRight && !mayBeRight:
		return was, likelyAfter, !OnTime(lag, e.lag)
	case e.hasSecondRun(p, lag, was) && !e.goesBack(p, was):
		return e.afresh(p, lag), likelyAfter, true
	case mayBeRight:
		return doubtful, sureAfter, true
	case unbroken: // Its delay has changed.
		return was, liveAfter, true
	case e.goesBack(p, was), putRight && was < 0:
		return e.afresh(p, lag), likelyAfter, true
	}
	return e.afresh(p, lag), liveAfter, true
}

// goesBack reports whether an offset would begin a piece's chain before the end of the last live one, or inside one that has come on time since.
func (e *era) goesBack(p *piece, offset sample.Time) bool {
	if e.last == nil || p.chain.lastLive != nil {
		return false
	}
	before := e.last.chain
	end := before.pieces[before.reach(e.last, len(before.pieces))-1].last + e.last.offset
	first := p.chain.pieces[0]
	start := first.first + offset + min(Tolerance, distance(offset, e.last.offset)) // Only another offset can be inexact.
	return start < end || slices.ContainsFunc(e.chains, func(c *chain) bool {
		filled := c.pieces.under(e.last.offset)
		return filled.Has(start) && filled.Has(start+Tolerance) && e.cameOnTimeBefore(c, first)
	})
}

// cameOnTimeBefore reports whether a chain began to come between the last live piece and another, and has been on time.
func (e *era) cameOnTimeBefore(c *chain, p *piece) bool {
	return c.pieces[0].arrived > e.last.arrived && c.pieces[0].arrived < p.arrived && OnTime(c.pieces.leastLag(), e.last.offset)
}

// keepsItsLag reports whether a piece's lag is that of the era, but for a step of up to Tolerance. At about that size the stamps
// decide, if they show the step, since the era's lag depends on how much is settled.
func (e *era) keepsItsLag(p *piece, lag sample.Time) bool {
	back := e.last.chain.pieces.under(0).To - p.chain.pieces[0].first
	if p.chain.lastLive == nil && distance(back+e.step, Tolerance) <= steadyWithin && distance(lag-e.lag, back+e.step) <= 2*steadyWithin {
		return back < Tolerance
	}
	return OnTime(lag, e.lag)
}

// hasSecondRun reports whether the stamps of the last live chain, or of the last that has come on time since, have come again
// before a piece, as if its lag were a step back. Those that a greater offset takes off the first run don't count.
func (e *era) hasSecondRun(p *piece, lag, offset sample.Time) bool {
	if e.last == nil {
		return false
	}
	var twice sample.Time
	countOver := func(filled sample.Span, since sample.Time) {
		filled.To -= max(0, offset-e.last.offset)
		for _, c := range e.chains {
			first := c.pieces[0]
			cameBetween := first.arrived > since && first.arrived <= p.arrived+liveAfter
			if c.lastLive == nil && cameBetween && first.first+lag >= e.last.last+e.last.offset-Tolerance {
				twice += c.pieces.under(0).Clip(filled).Len()
			}
		}
	}
	countOver(sample.Span{From: -sample.Forever, To: e.last.chain.pieces.under(0).To}, e.last.arrived) // Its start may have been left out.
	for _, c := range slices.Backward(e.chains) {
		if first := c.pieces[0]; twice == 0 && OnTime(first.lag(), e.last.offset) && e.cameOnTimeBefore(c, p) {
			countOver(c.pieces.under(0), first.arrived)
			break
		}
	}
	isOfThisStep := func(other sample.Time) bool { return agree(other, lag) }
	return twice > Tolerance || twice > 0 && slices.ContainsFunc(stepsSince(e.clocks, e.last.arrived, e.last.offset), isOfThisStep)
}

// afresh returns the offset of a live piece whose clock may have stepped.
func (e *era) afresh(p *piece, lag sample.Time) sample.Time {
	// What has led up to it must not come to lie in the future.
	from := 0
	if before := cmp.Or(p.chain.lastLive, p.chain.lastSettled()); before != nil {
		from = min(p.place, max(before.place+1, p.chain.lastWeak(before.place, p.place)))
	}
	base := e.admin.Offset
	isPutRight := e.last != nil && e.last.offset < base && OnTime(lag, base)
	if isPutRight || e.hasSecondRun(p, lag, base) && e.cameOnTimeBefore(p.chain, p) { // Beyond a weak link, that may be from before the step.
		from = max(from, p.chain.lastWeak(0, p.place))
	}
	if e.last != nil && p.chain == e.last.chain && e.hasSecondRun(p, lag, e.last.offset) { // A message may have gone from one run to the other with no break.
		for i := from; i < p.place; i++ {
			if was := p.chain.pieces[i].lag(); distance(was, e.lag) <= steadyWithin && InFuture(was, lag) {
				from = i + 1
			}
		}
	}
	lag = min(lag, p.chain.pieces[from:p.place+1].leastLag())
	switch {
	case OnTime(lag, base), lag > e.far && e.isBelieved():
		return base
	case OnTime(lag, 0):
		return 0
	case InFuture(lag, base):
		return Shared(e.clocks, lag)
	case e.goesBack(p, base) && !e.isFarBack(lag, base):
		if delay := e.lag - e.last.offset; delay > Tolerance && !e.goesBack(p, lag-delay) {
			lag -= delay // It is as late as it was before.
		}
		return Shared(e.clocks, lag)
	case e.isFarBack(lag, base), e.hasSecondRun(p, lag, base):
		return Shared(e.clocks, lag)
	}
	return base
}
