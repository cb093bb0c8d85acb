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
	if notice.Mode == Affirm && !notice.unbinds() {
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
	if s.isOutdated(doubt) {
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
	doubt := sample.Span{From: sample.Forever, To: sample.Forever}
	for i, end := countThrough(s.notices, from), countThrough(s.notices, span.To); i < end; i++ {
		switch notice := &s.notices[i]; {
		case notice.unbinds():
		case notice.Mode == Affirm:
			doubts = doubts.Add(span.Clip(sample.Span{From: doubt.From, To: notice.Farm()}))
			doubt.From = sample.Forever
		case doubt.From == sample.Forever && s.isAbout(notice, change, gateways):
			doubt.From = notice.Farm()
		}
	}
	return doubts.Add(span.Clip(doubt))
}

// noticesInForce returns those up to a time that say all that the rest do of later times: the last Affirm and, since that,
// those that unbind it, the last Lost, the last that is Misnamed, the last other Doubt, and the last Doubt that no Replay voids.
func (s *sensor) noticesInForce(t sample.Time, gateways *lives) (inForce []logged) {
	var hasLost, hasMisnamed, hasDoubt, hasUnreplayed bool
	for _, notice := range slices.Backward(s.notices[:countThrough(s.notices, t)]) {
		if notice.Mode == Affirm && !notice.unbinds() {
			inForce = append(inForce, notice)
			break
		}
		switch {
		case notice.unbinds():
			inForce = append(inForce, notice)
		case s.isOutdated(&notice), notice.Gateway == Misnamed && hasMisnamed:
		case notice.Gateway == Misnamed:
			inForce, hasMisnamed = append(inForce, notice), true
		case notice.Mode == Lost && !hasLost:
			inForce, hasLost = append(inForce, notice), true
		case notice.Mode == Doubt && !hasUnreplayed:
			hasUnreplayed = gateways.of(notice.Gateway).replayOf(notice.Farm()) == nil
			if hasUnreplayed || !hasDoubt {
				inForce, hasDoubt = append(inForce, notice), true
			}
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
