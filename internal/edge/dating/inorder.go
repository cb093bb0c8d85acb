package dating

import "github.com/windsnap/windsnap/internal/sample"

// A site may declare that a gateway sends each sensor's samples oldest first. Stamps that go back, and are no resend,
// then prove a step. The second run began after the first one's end, and ended before its own arrival.
//
//	stamps    45..50    10..15
//	arrivals  50        55
//	offset    0         40

// provedStep is a step back that no live piece has shown yet.
type provedStep struct {
	last   *piece // Of the second run.
	offset sample.Time
	// isLoose says that the runs leave time between them, which may be a pause of the sensor's or a delay.
	isLoose bool
}

// stepInOrder returns the last such step.
func (e *era) stepInOrder(pieces []piece) (_ provedStep, found bool) {
	if e.last == nil {
		return provedStep{}, false
	}
	for at := len(pieces) - 1; at > 0 && pieces[at].inOrder && !pieces[at].live; at-- {
		// What an edge has held up is no start of a chain, since it follows on from earlier samples.
		if start := &pieces[at]; start.place == 0 && start.chain.lastLive == nil {
			if end := endBefore(pieces, start); end != nil && e.goesOver(end, start) {
				var second run
				for i := at; i < len(pieces); i++ {
					if i == at || pieces[i].chain != end.chain {
						second = append(second, &pieces[i])
					}
				}
				return e.measureStep(second, end)
			}
		}
	}
	return provedStep{}, false
}

// endBefore returns the end of the last chain to be heard, of those that began in an earlier message than a piece.
// A taker sorts the runs of one message by their times.
func endBefore(pieces []piece, start *piece) *piece {
	for i := len(pieces) - 1; i >= 0; i-- {
		if all := pieces[i].chain.pieces; all[0].arrived < start.arrived {
			return all[len(all)-1]
		}
	}
	return nil
}

// goesOver reports whether one run has ended, and another begins before that. A backlog that follows a birth goes back, but over nothing.
func (e *era) goesOver(end, start *piece) bool {
	return end.arrived <= start.arrived && end.last-start.first >= Tolerance &&
		(e.last.last-start.first >= Tolerance || end.chain.pieces[0].first <= start.first)
}

// unbroken returns the offset that lays a second run's start straight after the first one's end.
func (e *era) unbroken(end, start *piece) sample.Time {
	return e.last.offset + end.last + e.step - start.first
}

// measureStep takes the second run, and the first one's end.
func (e *era) measureStep(second run, end *piece) (_ provedStep, found bool) {
	start, last, lag := second[0], second[len(second)-1], second.leastLag()
	unbroken := e.unbroken(end, start)
	isBacklog := end.lag() > e.last.offset+liveAfter+e.step || last.arrived-start.arrived > steadyWithin && start.lag() > lag+liveAfter
	pause := lag - unbroken
	if isBacklog || pause <= max(steadyWithin, e.step) { // By its arrivals, each message of a backlog would move it all.
		lag = min(lag, unbroken)
	}
	step := provedStep{last: last, offset: e.afresh(last, lag), isLoose: pause > Tolerance+e.step}
	return step, step.offset > e.last.offset && last.chain.lastLive == nil
}

// date gives the second run its first answer.
func (s provedStep) date() {
	s.last.offset, s.last.live, s.last.chain.lastLive = s.offset, true, s.last
	for _, p := range s.last.chain.pieces {
		p.unverified = s.isLoose
	}
}
