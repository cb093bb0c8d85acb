package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

const (
	// FollowEvery is how often a Follow notice is due while a gateway sends periodic samples.
	FollowEvery = sample.Minute
	// AliveGap is the longest pause in a gateway's samples through which it counts as alive.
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

// lives are sorted by gateway. That of gateway zero has the signs of all.
type lives []*life

// of returns a gateway's life, which it adds if need be.
func (list *lives) of(gateway uint32) *life {
	at, have := slices.BinarySearchFunc(*list, gateway, func(l *life, id uint32) int { return cmp.Compare(l.gateway, id) })
	if !have {
		*list = slices.Insert(*list, at, &life{gateway: gateway})
	}
	return (*list)[at]
}

// aliveThrough returns each gateway's signs of life up to a time, joined into one list for comparing.
func (list lives) aliveThrough(t sample.Time) sample.Spans {
	var spans sample.Spans
	for _, l := range list {
		spans = append(spans, l.sent.alive().Clip(sample.Span{To: t})...)
	}
	return spans
}

// life says when the report-on-change values that one gateway sent can be trusted to hold.
type life struct {
	gateway          uint32
	clock            clock    // Of its periodic samples.
	follows, replays instants // Of Follow and Replay notices.
	sent             signs    // By the times of samples.
	heard            signs    // By when the farm heard them.
}

// addPeriodic takes an entry of the gateway's periodic samples.
func (l *life) addPeriodic(e *log.Entry) {
	l.addSign(e, e.Span)
	l.clock.note(e)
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
// For a gateway with no periodic samples that is never, since nothing could show it.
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
