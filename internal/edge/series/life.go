package series

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// AliveGap is the longest pause in a gateway's samples through which it counts as alive.
const AliveGap = 3 * sample.Second

// signs is the time in which a gateway showed signs of life. Each sign is kept with AliveGap
// added to its end, so that those which are near enough join up.
type signs sample.Spans

func (s *signs) add(span sample.Span) {
	if span.Empty() {
		return
	}
	span.To += AliveGap
	lo := sort.Search(len(*s), func(i int) bool { return (*s)[i].To >= span.From })
	hi := lo
	for ; hi < len(*s) && (*s)[hi].From <= span.To; hi++ {
		span = span.Hull((*s)[hi])
	}
	*s = slices.Replace(*s, lo, hi, span)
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
	following
	gateway uint32
	clock   clock    // Of its periodic samples.
	replays []logged // Replay notices, by time, each with its latest arrival.
	sent    signs    // By the times of samples.
	heard   signs    // By when the farm heard them.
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

func (l *life) addReplay(notice logged) {
	at := countThrough(l.replays, notice.Farm())
	if at > 0 && l.replays[at-1].Farm() == notice.Farm() {
		l.replays[at-1].arrived = max(l.replays[at-1].arrived, notice.arrived)
		return
	}
	l.replays = slices.Insert(l.replays, at, logged{Reading: notice.Reading, arrived: notice.arrived})
}

// replayOf returns a Replay notice that voids a Doubt, or nil. History that came before a death says nothing of what followed.
func (l *life) replayOf(doubt sample.Time) *logged {
	for i, end := countThrough(l.replays, doubt-AliveGap-1), countThrough(l.replays, doubt+AliveGap); i < end; i++ {
		// The carries of release 0.2.0 don't say when one arrived.
		if replay := &l.replays[i]; replay.arrived >= doubt || replay.arrived == 0 {
			return replay
		}
	}
	return nil
}

// forgetSigns drops the signs of life from before a time.
func (l *life) forgetSigns(t sample.Time) {
	l.sent.forget(t)
	l.heard.forget(t)
}

// forget keeps the Replay notices from a time on, which may be earlier than the rest.
func (l *life) forget(t, replaysFrom sample.Time) {
	l.following = l.since(t)
	l.replays = l.replays[max(0, countThrough(l.replays, replaysFrom)-1):]
	l.forgetSigns(t)
}
