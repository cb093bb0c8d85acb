package series

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that gets no answer sends one span again and again, and the log keeps each copy. To sift the next, one of them is enough.

// siftedFor is how long a span is remembered after it last came.
const siftedFor = sample.Minute

// Logged is an entry, and its place in this edge's log.
type Logged struct {
	*log.Entry
	Stamp log.Stamp
}

// Sifted knows which of one turbine's entries have all the samples of the spans that have lately been resent. To forget one costs only a read.
// The zero Sifted is ready for use.
type Sifted struct {
	byKind map[sample.KindID]copied
	swept  sample.Time
}

// copied is one kind's spans, in order and apart.
type copied []copiedSpan

// copiedSpan says that, of the entries up to some stamp, a few have all that any has in it.
type copiedSpan struct {
	sample.Span
	through log.Stamp
	needed  []log.Stamp
	came    sample.Time
}

// meeting returns the range of those that have some of a span.
func (c copied) meeting(span sample.Span) (lo, hi int) {
	lo = sort.Search(len(c), func(i int) bool { return c[i].To > span.From })
	return lo, lo + sort.Search(len(c)-lo, func(i int) bool { return c[lo+i].From >= span.To })
}

// with takes one in place of what was known of its span.
func (c copied) with(one copiedSpan) copied {
	lo, hi := c.meeting(one.Span)
	parts := append(make([]copiedSpan, 0, 3), one)
	if lo < hi && c[lo].From < one.From {
		parts = slices.Insert(parts, 0, c[lo])
		parts[0].To = one.From
	}
	if lo < hi && c[hi-1].To > one.To {
		parts = append(parts, c[hi-1])
		parts[len(parts)-1].From = one.To
	}
	return slices.Replace(c, lo, hi, parts...)
}

// Narrow returns queries that together find what another would, less the entries that only repeat others in its span.
func (s *Sifted) Narrow(q log.Query) (queries []log.Query) {
	narrow := q
	narrow.After, narrow.Also = log.Stamp(sample.Forever), []log.Stamp{}
	var unknown sample.Spans
	for kind := range q.Kinds.All() {
		lo, hi := s.byKind[kind].meeting(q.Span)
		reached := q.Span.From
		for _, known := range s.byKind[kind][lo:hi] {
			unknown.Put(sample.Span{From: reached, To: known.From})
			narrow.After, narrow.Also, reached = min(narrow.After, known.through), append(narrow.Also, known.needed...), known.To
		}
		unknown.Put(sample.Span{From: reached, To: q.Span.To})
	}
	if !unknown.Covers(q.Span) {
		slices.Sort(narrow.Also)
		narrow.Also = slices.Compact(narrow.Also)
		queries = append(queries, narrow)
	}
	for _, q.Span = range unknown {
		queries = append(queries, q)
	}
	return queries
}

// WithoutResends returns an entry without the samples of some periodic kinds that others have, or nil if nothing else is new.
// It returns the entry itself unless the values prove those to be resends.
// The others are what the log has for the entry's ResendReach, which Narrow may have cut down.
func (s *Sifted) WithoutResends(e *log.Entry, others []Logged, shapes []Shape, now sample.Time) *log.Entry {
	// The longer stands for more of the rest, and the newer is likelier to be in memory.
	slices.SortFunc(others, func(a, b Logged) int {
		return cmp.Or(cmp.Compare(b.Span.Len(), a.Span.Len()), cmp.Compare(b.Stamp, a.Stamp))
	})
	entries, known := make([]*log.Entry, len(others)), copiedSpan{Span: ResendReach(e, shapes), came: now}
	for i, other := range others {
		entries[i], known.through = other.Entry, max(known.through, other.Stamp)
	}
	if s.byKind == nil {
		s.byKind = map[sample.KindID]copied{}
	}
	var needed []log.Stamp
	rest, changes := withoutRepeated(e, entries, shapes, func(kind sample.KindID, isNeeded []bool) {
		needed = needed[:0]
		for i, other := range others {
			if isNeeded[i] {
				needed = append(needed, other.Stamp)
			}
		}
		if !slices.Equal(needed, known.needed) { // Most kinds share one list.
			known.needed = slices.Clone(needed)
		}
		s.byKind[kind] = s.byKind[kind].with(known)
	})
	if changes < leastChanges {
		return e
	}
	return rest
}

// Forget drops the spans that have not lately come. It is cheap enough to call for every entry.
func (s *Sifted) Forget(now sample.Time) {
	if now-s.swept < siftedFor {
		return
	}
	s.swept = now
	for kind, known := range s.byKind {
		if s.byKind[kind] = slices.DeleteFunc(known, func(one copiedSpan) bool { return now-one.came > siftedFor }); len(s.byKind[kind]) == 0 {
			delete(s.byKind, kind)
		}
	}
}
