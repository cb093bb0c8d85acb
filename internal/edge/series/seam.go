package series

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An estimated offset is late by its gateway's delay. So where a clock steps, the end of one run may lie among the start of the next.

func isOfOneClock(a, b *logged) bool { return (&records.Clock{Offset: a.Offset}).Agrees(b.Offset) }

// isSeam reports whether one offset gives way to another around a time, with no longer overlap than a delay explains.
func (s *sensor) isSeam(t, period sample.Time) bool {
	before, isMixedBefore := s.clockBeyond(t-records.OnTime, -1, period)
	after, isMixedAfter := s.clockBeyond(t+records.OnTime, 1, period)
	return !isMixedBefore && !isMixedAfter && (before == nil || after == nil || !isOfOneClock(before, after))
}

// clockBeyond returns the next sample from a time in one direction, if that is near, and whether those just beyond it have another offset.
func (s *sensor) clockBeyond(t sample.Time, direction int, period sample.Time) (next *logged, isMixed bool) {
	const neighbours = 3
	near := sample.Span{From: t - longestStep(period), To: t + longestStep(period)}
	first := countThrough(s.kept, t) + min(0, direction)
	for n := range neighbours {
		i := first + n*direction
		if i < 0 || i >= len(s.kept) || !near.Has(s.kept[i].Farm()) {
			break
		}
		next = &s.kept[first]
		isMixed = isMixed || !isOfOneClock(next, &s.kept[i])
	}
	return next, isMixed
}
