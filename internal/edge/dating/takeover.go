package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock that steps back within a flush shows that at once. The first run ends early, and the second is just as long
// as the time that this leaves. Late samples of a right clock leave no such time, since its live ones go on.
//
//	stamps    45..50    50..51  11..15
//	arrivals  50        55      55
//	offset    0         0       40

// takeOver gives a first answer to the last chain that has come beside the live one, if it is such a second run.
func (e *era) takeOver(pieces []piece) {
	const leastSteps = 3
	if e.last == nil {
		return
	}
	latest := len(pieces) - 1
	for latest > 0 && pieces[latest].chain == e.last.chain {
		latest--
	}
	first, second := e.last.chain.pieces, pieces[latest].chain.pieces
	end, p := first[len(first)-1], second[len(second)-1]
	back, length := end.last+e.step-second[0].first, second.under(0).Len()+e.step
	var shared sample.Time // The step may fall within a rounded second, which both runs then have.
	if e.period <= sample.Second/2 && e.step == sample.Second && end.last%sample.Second == 0 && second[0].first%sample.Second == 0 {
		shared = sample.Second
	}
	inOneFlush := distance(max(end.arrived, end.flushed), second[0].arrived) <= steadyWithin/2
	if p.chain.lastLive != nil || !inOneFlush || back-shared <= Tolerance+steadyWithin || length < max(steadyWithin, leastSteps*e.step) {
		return
	}
	if slices.ContainsFunc(pieces, func(o piece) bool {
		return o.arrived >= second[0].arrived-steadyWithin && o.chain != p.chain && o.chain != end.chain
	}) {
		return // It may be a shuffled backlog.
	}
	expected := e.lag + back
	fits := func(lag sample.Time) bool {
		return min(distance(lag, expected), distance(lag, expected-shared)) <= min(steadyWithin, length/3)
	}
	if fits(p.lag()) && fits(second.leastLag()) {
		p.offset = e.afresh(p, min(expected, p.lag()))
		p.live, p.chain.lastLive = true, p
	}
}

// isCutShort reports whether a piece's chain had no time to prove its lag, since the clock stepped back.
// The next chain to come then goes on from its very end, and nothing else comes meanwhile.
func (e *era) isCutShort(p *piece, lag sample.Time) bool {
	end := p.chain.pieces[len(p.chain.pieces)-1]
	if end.arrived-p.arrived > liveAfter+steadyWithin {
		return false
	}
	var next run
	for _, c := range e.chains {
		isBeside := func(other *piece) bool { return other.arrived >= p.arrived && other.arrived <= end.arrived+liveAfter }
		if c == p.chain || !slices.ContainsFunc(c.pieces, isBeside) {
			continue
		}
		if next != nil || c.pieces[0].arrived < end.arrived-steadyWithin/2 {
			return false
		}
		next = c.pieces
	}
	if next == nil {
		return false
	}
	back := end.last + e.step - next[0].first
	return back > Tolerance+steadyWithin && distance(next.leastLag(), lag+back) <= steadyWithin
}
