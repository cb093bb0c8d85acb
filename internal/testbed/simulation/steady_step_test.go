package simulation

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// hasOnlyResends reports whether none of a field gateway's sensors shows that its clock has stepped back.
func (g *gateway) hasOnlyResends(overlap sample.Span) bool {
	showsStep := func(s *sensor) bool { return s.keptOverlaps().Meets(overlap) && !s.hasOnlyResends(overlap) }
	return !slices.ContainsFunc(slices.Concat(g.kinds...), showsStep)
}

// hasOnlyResends reports whether a field sensor's two runs are one, once the samples that are just like others are left out.
func (s *sensor) hasOnlyResends(overlap sample.Span) (some bool) {
	var last *reading
	for _, x := range s.in(overlap) {
		switch {
		case !x.kept():
			continue
		case last == nil:
		case x.twin() == last.twin():
			some = s.gateway.protocol != batch
		case x.at-last.at < s.gateway.period(s.kind)*3/4:
			return false
		}
		last = x
	}
	return some
}
