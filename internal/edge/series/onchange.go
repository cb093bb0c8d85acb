package series

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// noticeInForce returns the place of the notice that holds after a given one. That is the same one, unless
// it is a Doubt from a connection that a birth on another has replaced: an edge that was frozen logs those late.
func (s *sensor) noticeInForce(i int) int {
	var born sample.Time // The latest birth that the doubts since the last Affirm are about.
	for j := i; j >= 0; j-- {
		notice := &s.notices[j]
		if notice.isDoubt() {
			born = max(born, notice.Farm()-sample.Time(notice.Value)*sample.Millisecond)
			continue
		}
		if notice.Farm() > born {
			return j
		}
		break
	}
	return i
}

// affirmedAt returns the time of the Affirm that holds at a time, or zero.
func (s *sensor) affirmedAt(t sample.Time) sample.Time {
	i := s.noticeInForce(countThrough(s.notices, t) - 1)
	if i < 0 || s.notices[i].Mode != Affirm {
		return 0
	}
	return s.notices[i].Farm()
}

// doubted returns the parts of a span in which a change that had arrived is in doubt.
func (s *sensor) doubted(change *logged, span sample.Span, gateways *lives) sample.Spans {
	var doubts sample.Spans
	for i := max(0, countThrough(s.notices, span.From)-1); i < countThrough(s.notices, span.To); i++ {
		doubt := sample.Span{From: s.notices[i].Farm(), To: sample.Forever}
		if i+1 < len(s.notices) {
			doubt.To = s.notices[i+1].Farm()
		}
		_, replayed := gateways.of(s.notices[i].Gateway).replayNear(doubt.From)
		mayHaveChanged := s.notices[i].Mode == Doubt && doubt.From > change.arrived && !replayed
		hasLoss := s.notices[i].Mode == Lost && doubt.From > min(change.arrived, change.Farm())
		if (mayHaveChanged || hasLoss) && s.noticeInForce(i) == i {
			doubts = doubts.Add(doubt.Clip(span))
		}
	}
	return doubts
}

// appendChanges appends a report-on-change sensor's samples in a span, with its value restated on each
// whole second at which it is known. It also returns the parts of the span in which it is not, and those of them that are in doubt.
// With asHeard, a gateway is alive when the farm heard it, and not at the times of its samples.
func (s *sensor) appendChanges(points []sample.Point, span sample.Span, gateways *lives, asHeard bool) (_ []sample.Point, unknown, doubted sample.Spans) {
	lo, hi := s.within(span)
	for i := lo - 1; i < hi; i++ {
		held := span
		if i+1 < hi {
			held.To = s.kept[i+1].at() - 1
		}
		if i < 0 {
			unknown = unknown.Add(held)
			continue
		}
		change := &s.kept[i]
		if i >= lo {
			points = append(points, change.point())
			held.From = change.at()
		}
		l := gateways.of(change.Gateway)
		signs := l.sent
		if asHeard {
			signs = l.heard
		}
		followed := held.Clip(sample.Span{From: l.followedFrom(change), To: sample.Forever})
		doubts := s.doubted(change, held, gateways)
		gaps := signs.alive().Holes(followed).Union(doubts)
		for _, known := range gaps.Holes(held) {
			const every = column.RestateEvery
			for t := known.From - known.From%every + every; t <= known.To; t += every {
				points = append(points, column.Restate(change.point(), t))
			}
		}
		unknown = append(unknown, gaps...)
		doubted = append(doubted, doubts...)
	}
	return points, unknown, doubted
}
