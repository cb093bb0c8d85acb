package lastvalue

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A value is in doubt from the first Doubt or Lost that is about it, until the next change or Affirm.

// Misnamed is the Gateway of a Doubt for a change that was refused under a name which an import had taken away. Its From is that import.
// It is about no value that has arrived since, under a name in force. A real gateway's number is odd.
const Misnamed = 2

// goneReasons are why the farm itself may lack a change. A notice names one by a Gateway that counts down from the highest.
var goneReasons = []records.Reason{records.EdgesAway, records.CopiesLost, records.DiskFailed}

// Gone returns the Gateway of a notice that the farm may lack changes. The reason is EdgesAway, CopiesLost or DiskFailed.
func Gone(reason records.Reason) uint32 {
	return math.MaxUint32 - uint32(slices.Index(goneReasons, reason))
}

// WhyGone is the reverse of Gone.
func (n *Notice) WhyGone() (_ records.Reason, isGone bool) {
	if code := math.MaxUint32 - n.Gateway; n.Kind != Affirm && code < uint32(len(goneReasons)) {
		return goneReasons[code], true
	}
	return "", false
}

// isFarms reports whether a Doubt or Lost is for a time in which the farm could not take or keep changes.
func (n *Notice) isFarms() bool {
	_, isGone := n.WhyGone()
	return isGone || n.Kind == Doubt && (n.Gateway == 0 || n.Gateway == Misnamed)
}

// isOutdated reports whether a Doubt or Lost is from a connection that another has replaced: an edge that was frozen logs those late.
func (s *Sensor) isOutdated(doubt *Notice) bool {
	if doubt.Leg == 0 {
		return s.AffirmedAt(doubt.Time) > doubt.From
	}
	return slices.ContainsFunc(s.notices.through(doubt.Time).after(doubt.From), func(n Notice) bool { return n.Kind == Affirm && !n.isApartFrom(doubt) })
}

// isAbout reports whether a Doubt or Lost is about a change.
func (s *Sensor) isAbout(doubt *Notice, c *Change, lives *Lives) bool {
	if s.isOutdated(doubt) || s.isFreed(doubt, doubt.Time) {
		return false
	}
	if doubt.Gateway == Misnamed {
		return c.Arrived <= doubt.From
	}
	if doubt.Kind == Lost {
		// A Lost is dated just after the change that was refused. One with that time which came later takes its place.
		replaces := c.Dated == doubt.Time-1 && c.Arrived > doubt.Arrived
		return doubt.Time > min(c.Arrived, c.Dated) && !replaces
	}
	return doubt.Time > c.Arrived && lives.replayOf(doubt) == nil
}

// doubtedByAny returns the parts of a span in which some Doubt or Lost is about a change.
func (s *Sensor) doubtedByAny(c *Change, held sample.Span, lives *Lives) (doubts sample.Spans) {
	if len(s.notices) == 0 {
		return nil
	}
	for span, confirmed := range s.confirmations(c, held) {
		doubts = doubts.Union(s.doubtedSince(c, confirmed, span, lives))
	}
	return doubts
}

// doubtedSince is for a span in which the change was last confirmed at some time.
func (s *Sensor) doubtedSince(c *Change, confirmed sample.Time, span sample.Span, lives *Lives) (doubts sample.Spans) {
	var open []*Notice // Those that have not ended, but for like ones.
	list := s.notices.through(span.To + MostLag).after(max(min(c.Arrived, c.Dated), s.AffirmedAt(span.From-MostLag)-1))
	for i := range list {
		switch n := &list[i]; {
		case n.Kind != Doubt && n.Kind != Lost:
			for _, doubt := range open {
				if n.ends(doubt) {
					doubts = doubts.Add(span.Clip(s.between(doubt, n)))
				}
			}
			open = slices.DeleteFunc(open, n.ends)
		case n.Time < confirmed && n.isFarms():
		case !slices.ContainsFunc(open, n.isLike) && s.isAbout(n, c, lives):
			open = append(open, n)
		}
	}
	for _, doubt := range open {
		doubts = doubts.Add(span.Clip(since(s.startOf(doubt))))
	}
	return doubts
}

func since(t sample.Time) sample.Span { return sample.Span{From: t, To: sample.Forever} }

// isLike reports whether two doubts end together.
func (n *Notice) isLike(other *Notice) bool {
	return n.Kind == other.Kind && n.Gateway == other.Gateway && (n.Kind == Lost || n.From == other.From && n.Leg == other.Leg)
}

// doubtsInForce returns the last Affirm up to a time and, since that, those that unbind it, and the last Lost.
// For each gateway it adds the last Resume and, since that, the last Doubt, and the last that no Replay voids.
func (s *Sensor) doubtsInForce(t sample.Time, lives *Lives) (inForce notices) {
	type said struct{ resumed, doubt, unreplayed bool }
	var hasLost bool
	var findable int
	byGateway := map[uint32]said{}
	for _, n := range slices.Backward(s.notices.through(t)) {
		if n.Kind == Affirm {
			inForce = append(inForce, n)
			break
		}
		has, counts := byGateway[n.Gateway], false
		switch {
		case n.Kind == Unbind:
			counts = true
		case n.Kind == Resume:
			counts, has.resumed = !has.resumed, true
		case s.isOutdated(&n):
		case n.isFindable() && findable < mostFindable:
			counts = true
			findable++
		case n.Kind == Lost:
			n.Traits &^= Numbered // It stands for all before it, so it can no longer be taken back.
			counts, hasLost = !hasLost, true
		case s.isFreed(&n, t):
		case !has.resumed && !has.unreplayed:
			has.unreplayed = lives.replayOf(&n) == nil
			counts, has.doubt = has.unreplayed || !has.doubt, true
		}
		byGateway[n.Gateway] = has
		if counts {
			inForce = append(inForce, n)
		}
	}
	slices.Reverse(inForce)
	return inForce
}
