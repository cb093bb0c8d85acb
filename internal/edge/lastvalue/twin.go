package lastvalue

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Another origin may report a value with the time that it has already: a gateway under a new name, or one of a pair.
// That is no new change. It is a twin of the change, which holds for as long as its own origin is alive.

// mostReporters is how many origins' last reports of a sensor are remembered.
const mostReporters = 4

// twins ranges over those of a change, each with the part of a span for which it is its origin's last report.
func (s *Sensor) twins(c *Change, held sample.Span, lives *Lives) iter.Seq2[*Change, sample.Span] {
	return func(yield func(*Change, sample.Span) bool) {
		for t, span := range s.allTwins(c, held) {
			if !lives.isFollowed(t.Change) { // Nothing would show its death, so it counts only until another reports.
				span.To = min(span.To, t.aloneUntil)
			}
			if !span.Empty() && !yield(t.Change, span) {
				return
			}
		}
	}
}

type twin struct {
	*Change
	aloneUntil sample.Time
}

func (c *Change) asReportedBy(r *Notice) *Change {
	same := *c
	same.Origin, same.Arrived, same.Taker, same.Traits = r.Origin, r.Arrived, r.Entry.Taker, r.Traits
	return &same
}

func (s *Sensor) allTwins(c *Change, held sample.Span) iter.Seq2[twin, sample.Span] {
	return func(yield func(twin, sample.Span) bool) {
		if c.isWill() {
			return
		}
		var next map[Origin]sample.Time // When its next report counts.
		nextOfAny := sample.Forever
		for i := s.arrivedBy(held.To-confirmsAfter-1) - 1; i >= 0 && s.reports[i].Arrived >= c.Arrived; i-- {
			r := &s.reports[i]
			span, alone := held.Clip(since(r.Arrived+confirmsAfter)), nextOfAny
			if nextOfAny = r.Arrived + confirmsAfter; r.Origin == c.Origin {
				continue
			}
			if end, ok := next[r.Origin]; ok {
				span.To = min(span.To, end)
			} else if next == nil {
				next = map[Origin]sample.Time{}
			}
			next[r.Origin] = nextOfAny
			if span.Empty() || !sameValue(r.Value, c.Value) || r.Time > c.Dated || r.Time < c.Dated && r.Traits&Current == 0 {
				continue
			}
			if !yield(twin{c.asReportedBy(r), alone}, span) {
				return
			}
		}
	}
}

func (all *Lives) isFollowed(c *Change) bool {
	return slices.ContainsFunc(all.livesOf(c), func(l *life) bool { return len(l.followed(c, false)) > 0 })
}

// Reporters returns a change, and its twins, successors and witnesses at a time. Some may be there twice.
func (s *Sensor) Reporters(c *Change, t sample.Time, lives *Lives) []*Change {
	all := []*Change{c}
	for twin := range s.twins(c, sample.Span{From: t - 1, To: t}, lives) {
		all = append(all, twin)
	}
	for next := range lives.successors(c, sample.Span{From: t - 1, To: t}) {
		all = append(all, next.Change)
	}
	for witness := range s.witnesses(c, sample.Span{From: t - 1, To: t}, lives) {
		if lives.isFollowed(witness) {
			all = append(all, witness)
		}
	}
	return all
}

// HasReportOf reports whether it remembers one of an origin.
func (s *Sensor) HasReportOf(o Origin) bool {
	return slices.ContainsFunc(s.reports, func(r Notice) bool { return r.Origin == o })
}

// improve takes a twin's verdict on a span, wherever that is better.
func (v *Verdict) improve(twin Verdict, span sample.Span) {
	served := twin.Unknown.Holes(span)
	known := served
	for _, c := range twin.Unsure {
		known = known.Minus(sample.Spans{c.Span})
	}
	v.Unsure = append(within(v.Unsure, known.Holes(since(0))), within(twin.Unsure, v.Unknown)...)
	v.Unknown, v.Doubted = v.Unknown.Minus(served), v.Doubted.Minus(served)
}

func within(list records.Caveats, spans sample.Spans) (parts records.Caveats) {
	for _, c := range list {
		for _, c.Span = range spans.Clip(c.Span) {
			parts = append(parts, c)
		}
	}
	return parts
}
