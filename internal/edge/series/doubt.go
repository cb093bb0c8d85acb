package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A report-on-change value is in doubt from the first Doubt or Lost that is about it, until the next change or Affirm.

func (s *sensor) addNotice(notice logged) {
	at, have := slices.BinarySearchFunc(s.notices, notice, byTime)
	if !have {
		s.notices = slices.Insert(s.notices, at, notice)
	}
	if notice.affirms() {
		s.affirms.add(notice.Farm())
	}
}

// affirmedAt returns the time of the last Affirm up to a time, or zero.
func (s *sensor) affirmedAt(t sample.Time) sample.Time {
	if from := s.affirms.fromLast(t); len(from) > 0 && from[0] <= t {
		return from[0]
	}
	return 0
}

// isOutdated reports whether a Doubt or Lost is from a connection that a birth on another has replaced: an edge that was frozen logs those late.
func (s *sensor) isOutdated(doubt *logged) bool { return s.affirmedAt(doubt.Farm()) > doubt.born() }

// born returns when a notice's connection began.
func (l *logged) born() sample.Time { return l.Farm() - sample.Time(l.Value)*sample.Millisecond }

// Misnamed is the Gateway of a Doubt for a change that was refused under a name which an import had taken away. Its birth is that import.
// It is about no value that has arrived since, under a name in force. A real gateway's number is odd.
const Misnamed = 2

// isAbout reports whether a Doubt or Lost is about a change.
func (s *sensor) isAbout(doubt, change *logged, gateways *lives) bool {
	if s.isOutdated(doubt) || s.isFreed(doubt, doubt.Farm()) {
		return false
	}
	if doubt.Gateway == Misnamed {
		return change.arrived <= doubt.born()
	}
	if doubt.Mode == Lost {
		// A Lost is dated just after the change that was refused. One with that time which came later takes its place.
		replaces := change.Farm() == doubt.Farm()-1 && change.arrived > doubt.arrived
		return doubt.Farm() > min(change.arrived, change.Farm()) && !replaces
	}
	return doubt.Farm() > change.arrived && gateways.of(doubt.Gateway).replayOf(doubt.Farm()) == nil
}

// doubted returns the parts of a span in which a change that had arrived is in doubt.
func (s *sensor) doubted(change *logged, span sample.Span, gateways *lives) (doubts sample.Spans) {
	from := max(min(change.arrived, change.Farm()), s.affirmedAt(span.From)-1)
	var open []*logged // Those that have not ended, but for like ones.
	for i, end := countThrough(s.notices, from), countThrough(s.notices, span.To); i < end; i++ {
		notice := &s.notices[i]
		if notice.Mode == Affirm || notice.Mode == Unbind {
			if first := slices.IndexFunc(open, notice.ends); first >= 0 {
				doubts = doubts.Add(span.Clip(sample.Span{From: open[first].Farm(), To: notice.Farm()}))
			}
			open = slices.DeleteFunc(open, notice.ends)
		} else if !slices.ContainsFunc(open, notice.isLike) && s.isAbout(notice, change, gateways) {
			open = append(open, notice)
		}
	}
	if len(open) == 0 {
		return doubts
	}
	return doubts.Add(span.Clip(sample.Span{From: open[0].Farm(), To: sample.Forever}))
}

// isLike reports whether two doubts end together.
func (l *logged) isLike(other *logged) bool {
	return l.Mode == other.Mode && l.Gateway == other.Gateway && (l.Mode == Lost || l.born() == other.born())
}

// noticesInForce returns those up to a time that say all that the rest do of later times: the last Affirm and, since that,
// those that unbind it, and the last Lost. For each gateway it adds the last that is Resumed and, since that, the last Doubt, and the last that no Replay voids.
func (s *sensor) noticesInForce(t sample.Time, gateways *lives) (inForce []logged) {
	type said struct{ resumed, doubt, unreplayed bool }
	var hasLost bool
	byGateway := map[uint32]said{}
	for _, notice := range slices.Backward(s.notices[:countThrough(s.notices, t)]) {
		if notice.affirms() {
			inForce = append(inForce, notice)
			break
		}
		has, counts := byGateway[notice.Gateway], false
		switch {
		case notice.Mode == Unbind:
			counts = true
		case notice.resumes():
			counts, has.resumed = !has.resumed, true
		case s.isOutdated(&notice):
		case notice.Mode == Lost:
			counts, hasLost = !hasLost, true
		case s.isFreed(&notice, t):
		case !has.resumed && !has.unreplayed:
			has.unreplayed = gateways.of(notice.Gateway).replayOf(notice.Farm()) == nil
			counts, has.doubt = has.unreplayed || !has.doubt, true
		}
		byGateway[notice.Gateway] = has
		if counts {
			inForce = append(inForce, notice)
		}
	}
	slices.Reverse(inForce)
	return inForce
}

// forgetNotices drops those up to a time that are no longer in force.
func (s *sensor) forgetNotices(t sample.Time, gateways *lives) {
	if old := countThrough(s.notices, t); old > 1 {
		s.notices = slices.Replace(s.notices, 0, old, s.noticesInForce(t, gateways)...)
		s.affirms = s.affirms.fromLast(t)
	}
}
