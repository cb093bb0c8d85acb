package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Stop is a time in which all edges were stopped, and why the values from before it are unsure.
type Stop struct {
	sample.Span
	Why records.Reason
}

// Unreported returns the caveats of a span for the values that have not been reported since some stops, which are in order.
func Unreported(had []log.Entry, shape Shape, stops []Stop, span sample.Span) records.Caveats {
	return gather(had, shape).unreported(stops, span)
}

// Unreported is the package's, for the last span that the feed gave.
func (f *Feed) Unreported(stops []Stop, span sample.Span) records.Caveats {
	return f.group.unreported(stops, span)
}

func (g *group) unreported(stops []Stop, span sample.Span) (list records.Caveats) {
	for sensor := range g.sensors {
		s := g.sensors[sensor].served()
		for i, held := range s.tenures(span) {
			if i < 0 {
				continue
			}
			for _, stop := range stops {
				held.From = max(held.From, stop.From)
				unsure := s.value.Unreported(s.kept[i].change(), stop.To, held)
				if unsure.Empty() {
					continue
				}
				for _, part := range s.judge(i, unsure, &g.origins).Unknown.Holes(unsure) {
					list = g.appendUnsure(list, sensor, records.Caveat{Span: part, Unsure: stop.Why, Since: stop.From})
				}
				held.From = unsure.To
			}
		}
	}
	return list
}
