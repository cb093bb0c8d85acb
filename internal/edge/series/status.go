package series

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// statuses returns a caveat for the samples in a span that have a status code or a guess. Each one's holds until the next sample.
func (g *group) statuses(span sample.Span) (list records.Caveats) {
	for i := 0; g.hasStatuses && i < len(g.sensors); i++ {
		list = g.appendStatuses(list, g.sensors[i].served(), i, span)
	}
	return list
}

// appendStatuses is statuses for one sensor.
func (g *group) appendStatuses(list records.Caveats, s *sensor, index int, span sample.Span) records.Caveats {
	lo, hi := s.within(span)
	for i := max(0, lo-1); i < hi; i++ {
		if status := s.kept[i].status(); status != 0 {
			list = list.Append(records.Caveat{First: index, Count: 1, Span: s.heldBy(i, g.shape).Clip(span), Status: status})
		}
		if guess := s.kept[i].Guess; guess != 0 {
			list = list.Append(guess.caveat(index, 1, s.heldBy(i, g.shape).Clip(span)))
		}
	}
	return list
}
