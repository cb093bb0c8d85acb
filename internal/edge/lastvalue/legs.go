package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that sends to two edges brings all of a Sparkplug node's messages on each of two legs. A birth on one replaces none
// on the other, and a Doubt or Lost that names one leaves a value known while the other stands.

// hasLeg reports whether a notice is of one of a gateway's legs.
func (n *Notice) hasLeg(gateway uint32) bool { return n.Leg != 0 && n.Gateway == gateway }

// isApartFrom reports whether two notices are of different legs.
func (n *Notice) isApartFrom(other *Notice) bool {
	return n.Leg != other.Leg && n.Leg != 0 && other.Leg != 0
}

// legs returns those that have notices by a time, the latest first.
func (s *Sensor) legs(t sample.Time) (list []uint32) {
	for _, n := range slices.Backward(s.notices.through(t)) {
		if n.Leg != 0 && !slices.Contains(list, n.Leg) {
			list = append(list, n.Leg)
		}
	}
	return list
}

// OfLeg returns the sensor, to be read only, as one leg has it. Zero stands for all.
// It has the Doubts that name none, since an edge of release 0.5.0 logs those for any.
func (s *Sensor) OfLeg(leg uint32) *Sensor {
	if leg == 0 {
		return s
	}
	return s.with(func(n *Notice) bool { return n.Leg == leg || n.Leg == 0 && n.Kind == Doubt && n.isOfAConnection() })
}

// OfNoLeg returns the sensor, to be read only, as it was before its gateway was a twin.
func (s *Sensor) OfNoLeg() *Sensor { return s.with(func(n *Notice) bool { return n.Leg == 0 }) }

// stood returns the parts of a span in which a leg has vouched, and had no doubt since. No history makes up for one: the other leg may have brought that.
func (s *Sensor) stood(leg uint32, span sample.Span) sample.Spans {
	own := s.OfLeg(leg)
	first := slices.IndexFunc(own.notices, func(n Notice) bool { return n.vouches() })
	if first < 0 {
		return nil
	}
	return own.doubtedSince(new(Change), 0, span, new(Lives)).Holes(span.Clip(since(own.notices[first].Time)))
}

// StandingLegs counts those that stand just after a time.
func (s *Sensor) StandingLegs(t sample.Time) (count int) {
	for _, leg := range s.legs(t) {
		count += len(s.stood(leg, sample.Span{From: t, To: t + 1}))
	}
	return count
}

// doubted returns the parts of a span in which a change is in doubt.
func (s *Sensor) doubted(c *Change, held sample.Span, lives *Lives) sample.Spans {
	doubts := s.doubtedByAny(c, held, lives)
	isOfALeg := func(n Notice) bool { return n.hasLeg(c.Gateway) }
	if len(doubts) == 0 || !slices.ContainsFunc(s.notices, isOfALeg) {
		return doubts
	}
	for _, leg := range s.ofGateway(c.Gateway).legs(held.To) {
		doubts = doubts.Minus(s.stood(leg, held))
	}
	return doubts.Union(s.with(func(n *Notice) bool { return n.Kind == Affirm || !isOfALeg(*n) }).doubtedByAny(c, held, lives))
}

// legsInForce returns what is needed of the last few after a time, and the doubts that theirs would hide.
func (s *Sensor) legsInForce(t sample.Time, lives *Lives) []Notice {
	legs := s.legs(t)
	if len(legs) == 0 {
		return nil
	}
	inForce := s.with(func(n *Notice) bool { return n.Kind == Affirm || n.Leg == 0 }).doubtsInForce(t, lives)
	for _, leg := range legs[:min(len(legs), mostReporters)] {
		inForce = append(inForce, s.OfLeg(leg).doubtsInForce(t, lives)...)
	}
	return inForce
}
