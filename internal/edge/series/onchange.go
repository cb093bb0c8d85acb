package series

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// appendChanges appends a report-on-change sensor's samples in a span, with its value restated on each
// whole second at which it is known. It also returns the parts of the span in which it is not, and those of them that are in doubt.
// With asHeard, a gateway is alive when the farm heard it, and not at the times of its samples.
func (s *sensor) appendChanges(points []sample.Point, span sample.Span, gateways *lives, asHeard bool) (_ []sample.Point, unknown, doubted sample.Spans) {
	lo, hi := s.within(span)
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
		l := gateways.of(change.Gateway)
		signs := l.sent
		if asHeard {
			signs = l.heard
		}
		doubts := s.doubted(change, held, gateways)
		gaps := l.followed(change, asHeard).Clip(held).Minus(signs.alive()).Union(doubts)
		for _, known := range gaps.Holes(held) {
			const every = column.RestateEvery
			for t := known.From - known.From%every + every; t <= known.To; t += every {
				points = append(points, column.Restate(change.point(), t))
			}
		}
		unknown = append(unknown, gaps...)
		doubted = append(doubted, doubts...)
	}
	return points, unknown, doubted
}
