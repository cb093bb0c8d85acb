package lastvalue

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// AliveGap is the longest pause in an origin's signs of life through which it counts as alive.
const AliveGap = 3 * sample.Second

// signs is the time in which an origin showed signs of life. Each sign is kept with AliveGap
// added to its end, so that those which are near enough join up.
type signs sample.Spans

func (s *signs) add(span sample.Span) {
	if span.Empty() {
		return
	}
	span.To += AliveGap
	lo := s.endedBefore(span.From)
	hi := lo
	for ; hi < len(*s) && (*s)[hi].From <= span.To; hi++ {
		span = span.Hull((*s)[hi])
	}
	*s = slices.Replace(*s, lo, hi, span)
}

// endedBefore counts the runs that did.
func (s signs) endedBefore(t sample.Time) int {
	return sort.Search(len(s), func(i int) bool { return s[i].To >= t })
}

// alive returns the parts of a span that lie within runs of signs.
func (s signs) alive(span sample.Span) (alive sample.Spans) {
	for _, run := range s[s.endedBefore(span.From):] {
		if run.From >= span.To {
			break
		}
		run.To -= AliveGap
		if run = run.Clip(span); !run.Empty() {
			alive = append(alive, run)
		}
	}
	return alive
}

// cover reports whether all of a span lies within the last run.
func (s signs) cover(span sample.Span) bool {
	return len(s) > 0 && s[len(s)-1].From <= span.From && span.To <= s[len(s)-1].To-AliveGap
}

// goOnWith reports whether a sign would do no more than lengthen the last run.
func (s signs) goOnWith(span sample.Span) bool {
	return len(s) > 0 && s[len(s)-1].From <= span.From && span.From <= s[len(s)-1].To
}

var never = sample.Span{From: sample.Forever, To: sample.Forever}

// firstPause returns the first that has ended, as far as it lies after a time, or else never.
func (s signs) firstPause(after sample.Time) sample.Span {
	i := max(1, sort.Search(len(s), func(i int) bool { return s[i].From > after+AliveGap }))
	if i >= len(s) {
		return never
	}
	return sample.Span{From: max(after, s[i-1].To-AliveGap), To: s[i].From}
}

func (s *signs) forget(t sample.Time) { *s = (*s)[s.endedBefore(t):] }

// thinned keeps the first and the latest few of the runs before a time. The pauses between the others become one.
func (s signs) thinned(t sample.Time) signs {
	const few = 16
	if old := s.endedBefore(t); old > few+1 {
		return slices.Concat(s[:1], s[old-few:])
	}
	return s
}
