package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

const (
	// FollowEvery is how often a Follow notice is due while a turbine sends periodic samples.
	FollowEvery = sample.Minute
	// AliveGap is the longest pause in a turbine's samples through which its gateway counts as alive.
	AliveGap = 3 * sample.Second
)

// signs is the time in which a gateway showed signs of life. Each sign is kept with AliveGap
// added to its end, so that those which are near enough join up.
type signs sample.Spans

func (s *signs) add(span sample.Span) {
	if span.Empty() {
		return
	}
	span.To += AliveGap
	if !sample.Spans(*s).Covers(span) {
		*s = signs(sample.Spans(*s).Add(span))
	}
}

func (s signs) alive() sample.Spans {
	alive := slices.Clone(sample.Spans(s))
	for i := range alive {
		alive[i].To -= AliveGap
	}
	return alive
}

func (s *signs) forget(t sample.Time) {
	for len(*s) > 0 && (*s)[0].To < t {
		*s = (*s)[1:]
	}
}

// instants are in rising order.
type instants []sample.Time

func (list *instants) add(t sample.Time) {
	at, have := slices.BinarySearch(*list, t)
	if !have {
		*list = slices.Insert(*list, at, t)
	}
}

// first returns the first instant from a time on, or sample.Forever.
func (list instants) first(t sample.Time) sample.Time {
	i, _ := slices.BinarySearch(list, t)
	if i == len(list) {
		return sample.Forever
	}
	return list[i]
}

// fromLast returns the last instant up to a time, if there is one, and all later ones.
func (list instants) fromLast(t sample.Time) instants {
	after, _ := slices.BinarySearch(list, t+1)
	return list[max(0, after-1):]
}

// life says when a report-on-change group's values can be trusted to hold.
type life struct {
	follows, replays instants // Of Follow and Replay notices.
	sent             signs    // By the times of samples.
	heard            signs    // By when the farm heard them.
}

// addSign takes a span of an entry's samples.
func (l *life) addSign(e *log.Entry, span sample.Span) {
	l.sent.add(span)
	timely := span.Clip(timelyFor(e.Arrived))
	l.heard.add(timely)
	if timely != span {
		l.heard.add(sample.Span{From: e.Arrived, To: e.Arrived + column.RestateEvery})
	}
}

// followedFrom returns the time after which a change holds only while the gateway is alive.
// On a turbine with no periodic samples that is never, since nothing could show it.
func (l *life) followedFrom(change *logged) sample.Time {
	return l.follows.first(change.Farm() - 2*FollowEvery)
}

// replayNear returns the time of a Replay notice that voids a Doubt.
func (l *life) replayNear(doubt sample.Time) (sample.Time, bool) {
	t := l.replays.first(doubt - AliveGap)
	return t, t <= doubt+AliveGap
}

// forget keeps the Replay notices from a time on, which may be earlier than the rest.
func (l *life) forget(t, replaysFrom sample.Time) {
	l.follows = l.follows.fromLast(t)
	l.replays = l.replays.fromLast(replaysFrom)
	l.sent.forget(t)
	l.heard.forget(t)
}

// doubted returns the parts of a span in which a change that had arrived is in doubt.
func (s *sensor) doubted(change *logged, span sample.Span, l *life) sample.Spans {
	var doubts sample.Spans
	for i := max(0, countThrough(s.notices, span.From)-1); i < countThrough(s.notices, span.To); i++ {
		doubt := sample.Span{From: s.notices[i].Farm(), To: sample.Forever}
		if i+1 < len(s.notices) {
			doubt.To = s.notices[i+1].Farm()
		}
		_, replayed := l.replayNear(doubt.From)
		if s.notices[i].Mode == Doubt && doubt.From > change.arrived && !replayed {
			doubts = doubts.Add(doubt.Clip(span))
		}
	}
	return doubts
}

// appendChanges appends a report-on-change sensor's samples in a span, with its value restated on each
// whole second at which it is known. It also returns the parts of the span in which it is not.
func (s *sensor) appendChanges(points []sample.Point, span sample.Span, l *life, alive sample.Spans) ([]sample.Point, sample.Spans) {
	lo, hi := s.within(span)
	var unknown sample.Spans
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
		followed := held.Clip(sample.Span{From: l.followedFrom(change), To: sample.Forever})
		gaps := alive.Holes(followed).Union(s.doubted(change, held, l))
		for _, known := range gaps.Holes(held) {
			const every = column.RestateEvery
			for t := known.From - known.From%every + every; t <= known.To; t += every {
				points = append(points, column.Restate(change.point(), t))
			}
		}
		unknown = append(unknown, gaps...)
	}
	return points, unknown
}
