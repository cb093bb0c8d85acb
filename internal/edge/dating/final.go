package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A site may declare that a gateway which sends in any order never changes or fills in a stretch that it has sent.
// Other samples for the stamps of the live chain then prove a step. It is measured as in inorder.go.

// markOverwrites marks the final pieces that have a stamp of an earlier one. Resends don't count.
func markOverwrites(samples []Sample, pieces []piece, pieceOf []int32, counts func(int) bool) {
	if len(samples) == 0 || !samples[len(samples)-1].Final {
		return
	}
	twice, had := stampedTwice(samples), map[sample.Time]int32{}
	for i, s := range samples {
		if !twice.Has(s.Stamp) || !counts(i) {
			continue
		}
		if earlier, found := had[s.Stamp]; found && earlier != pieceOf[i] {
			pieces[pieceOf[i]].overwrites = s.Final
		}
		had[s.Stamp] = pieceOf[i]
	}
}

// stepOverFinal returns such a step, once the pieces that have come beside the live chain make one run.
func (e *era) stepOverFinal(pieces []piece, terms Terms) (_ provedStep, found bool) {
	if e.last == nil || !pieces[len(pieces)-1].final {
		return provedStep{}, false
	}
	first := e.last.chain.pieces
	// A shuffled flush may be settled in part, and its rest can't join that chain.
	flushEnd := max(e.last.arrived, e.last.flushed) + steadyWithin/2
	hasLaterFlush := pieces[len(pieces)-1].arrived > flushEnd
	var second run
	for i := len(pieces) - 1; !pieces[i].live; i-- {
		switch p := &pieces[i]; {
		case p.chain == e.last.chain, e.last.settled && hasLaterFlush && p.arrived <= flushEnd && second != nil:
		case !p.final, second != nil && p.chain != second[0].chain:
			return provedStep{}, false
		default:
			second = p.chain.pieces
		}
	}
	// Soon after another step, they may be a backlog from before that.
	if second == nil || !agree(terms.offsetBy(second[0].arrived-longestDoubt), e.last.offset) {
		return provedStep{}, false
	}
	end := first[len(first)-1]
	hasRoom := e.unbroken(end, second[0]) <= second.leastLag()+max(steadyWithin, e.step)
	if end.last-second[0].first < Tolerance || !hasRoom || !terms.hasResends && !e.overlays(second, pieces, terms) {
		return provedStep{}, false
	}
	return e.measureStep(second, end)
}

// overlays reports whether a run has a stamp of the first, or lies among its stamps for longer than their jitter explains.
// A look has only parts of the first, which are settled if they are not of the live chain.
func (e *era) overlays(second run, pieces []piece, terms Terms) bool {
	const leastSteps = 3
	around := func(p *piece) sample.Span { return sample.Span{From: p.first - e.step/2, To: p.last + e.step/2} }
	var sent sample.Spans
	for i := range pieces {
		if p := &pieces[i]; p.chain == e.last.chain || p.settled && p.offset == e.last.offset {
			sent.Put(around(p))
		}
	}
	var twice sample.Time
	for _, p := range second {
		for _, span := range sent {
			twice += span.Clip(around(p)).Len()
		}
	}
	overwrites := slices.ContainsFunc(second, func(p *piece) bool { return p.overwrites && sent.Meets(around(p)) })
	return overwrites || twice >= leastSteps*e.step && !terms.isStepUnknown
}
