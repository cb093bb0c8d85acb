package dating

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Nor is order any evidence against a clock. A gateway may send its live samples first, and its backlog beside them:
//
//	stamps    0..100    100..140   140..170
//	arrivals  0..100    141..170   140..170
//
// Such samples get an offset only if their lag holds while those that overtook them pause, and a mark only if they lie among those.
// Those get one only if they are as late as the backlog is old.

// Stamps follows a sensor's samples in the order of their stamps, for anything that a right clock can't have sent.
// It may find some where dating would not. The zero Stamps has seen none.
type Stamps struct {
	last, before stamped
	paced        bool         // Of the last.
	arrivals     sample.Spans // Of all messages but the last.
	// The last chain may have begun at one stamp, and none later than at one arrival. Of those that were overtaken, none began after overtakenBegun.
	begun          stamped
	overtakenBegun sample.Time
	// leap is the least by which a chain's start was overtaken, until some sample has come on time after all of it. Else it is zero.
	leap sample.Time
	// These are of the samples that are far back, and have not been overtaken.
	farFrom  sample.Time // The first one's arrival, or zero.
	far      farLags
	holdsFar bool
}

type stamped struct{ stamp, arrived sample.Time }

// Add takes the first copy of the next sample, and its sensor's declared period. It reports whether that is evidence.
func (s *Stamps) Add(next *Sample, period sample.Time) (isEvidence bool) {
	if s.last.arrived != 0 && next.Arrived != s.last.arrived {
		if s.endMessage() || next.Arrived < s.last.arrived && !s.overtake(next, period) || s.arrivalsUpTo(next.Arrived).Len() >= liveAfter-Tolerance {
			return true
		}
	}
	if !followsOn(s.last.stamp, next.Stamp, period) || next.Arrived < s.last.arrived {
		s.begun = stamped{next.Stamp, max(s.begun.arrived, next.Arrived)}
	}
	if s.farFrom == 0 && next.lag() > FarBack-Tolerance {
		s.farFrom = next.Arrived
	}
	s.before, s.last, s.paced = s.last, stamped{next.Stamp, next.Arrived}, next.Paced
	return false
}

// endMessage reports whether the last is so late that what it has overtaken may be a second run of its clock.
func (s *Stamps) endMessage() (isEvidence bool) {
	switch lag := s.last.arrived - s.last.stamp; {
	case s.leap == 0:
	case lag > Tolerance:
		isEvidence = lag >= s.leap-Tolerance
	case s.Arrived() == s.last.arrived:
		s.leap = 0
	}
	s.holdsFar = s.holdsFar || s.far.holds(s.last.stamp, s.last.arrived, s.paced)
	s.arrivals.Put(sample.Span{From: s.last.arrived - sample.Second, To: s.last.arrived})
	return isEvidence
}

// overtake takes a sample that came before the last, and reports whether a right clock can have sent it.
func (s *Stamps) overtake(next *Sample, period sample.Time) bool {
	if next.Arrived <= s.farFrom+Tolerance {
		s.farFrom, s.far, s.holdsFar = 0, farLags{}, false
	}
	s.leap, s.overtakenBegun = min(cmp.Or(s.leap, sample.Forever), next.Stamp-s.begun.stamp), s.begun.arrived
	liesAmong := s.before.arrived <= next.Arrived && followsOn(s.before.stamp, next.Stamp, max(period, slowestStep))
	return !liesAmong && !next.InOrder && !s.holdsFar && s.farFrom == 0
}

// arrivalsUpTo returns the time from the last sample's arrival up to another, as far as earlier stamps were coming in that.
func (s *Stamps) arrivalsUpTo(end sample.Time) (within sample.Span) {
	for part := range s.arrivals.Within(sample.Span{From: s.last.arrived, To: end}) {
		within = within.Hull(part)
	}
	return within
}

// End takes the last sample for the end of its message. It reports whether there is evidence and, if not, whether more might yet come to light.
func (s *Stamps) End() (found, unsettled bool) {
	if s.last.arrived == 0 {
		return false, false
	}
	ended := s.Clone()
	found = ended.endMessage() || ended.holdsFar
	since := s.arrivalsUpTo(sample.Forever)
	mayTakeOver := s.overtakenBegun >= s.last.arrived-steadyWithin
	// A backlog that has stalled for long is dated by its end.
	isFarBack := s.farFrom != 0 && !OnTime(s.last.arrived-s.last.stamp, 0)
	return found || mayTakeOver || since.Len() >= likelyAfter, isFarBack || !since.Empty()
}

// Arrived returns when the last of its samples came.
func (s *Stamps) Arrived() sample.Time {
	if n := len(s.arrivals); n > 0 {
		return max(s.last.arrived, s.arrivals[n-1].To)
	}
	return s.last.arrived
}

// Clone returns one that shares nothing with it.
func (s *Stamps) Clone() Stamps {
	clone := *s
	clone.arrivals, clone.far.held = slices.Clone(s.arrivals), slices.Clone(s.far.held)
	return clone
}
