package series

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// statuses returns a caveat for the samples in a span that have a status code or a guess. Each one's holds until the next sample.
func (g *group) statuses(span sample.Span) (list records.Caveats) {
	for sensor := 0; g.hasStatuses && sensor < len(g.sensors); sensor++ {
		s := g.sensors[sensor].served()
		lo, hi := s.within(span)
		for i := max(0, lo-1); i < hi; i++ {
			if status := s.kept[i].status(); status != 0 {
				list = list.Append(records.Caveat{First: sensor, Count: 1, Span: s.heldBy(i, g.shape).Clip(span), Status: status})
			}
			if guess := s.kept[i].Guess; guess != 0 {
				list = list.Append(guess.caveat(sensor, 1, s.heldBy(i, g.shape).Clip(span)))
			}
		}
	}
	return list
}
