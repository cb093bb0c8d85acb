package simulation

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// unlessWentBack wants a stream that is not_dated to be a field gateway's, on a turbine where some sensor's stamps had gone back by some time.
func (a *audit) unlessWentBack(stream api.Stream, by sample.Time) string {
	from := a.sent.sensors[stream]
	if from == nil || from.gateway.protocol == batch {
		return "the farm dates none of its samples"
	}
	for _, g := range a.sent.gateways {
		isNear := g.farm == stream.Farm && g.turbine == stream.Turbine && g.protocol != batch
		if isNear && slices.ContainsFunc(slices.Concat(g.kinds...), func(s *sensor) bool { return s.wentBack(by) }) {
			return ""
		}
	}
	return "no stamps of its turbine had gone back"
}

// wentBack reports whether a sample came after one with a much later stamp.
func (s *sensor) wentBack(by sample.Time) bool {
	sent := slices.DeleteFunc(slices.Clone(s.readings), func(x *reading) bool { return x.sent == 0 || x.sent > by })
	slices.SortStableFunc(sent, func(x, y *reading) int { return cmp.Compare(x.sent, y.sent) })
	var newest sample.Time
	return slices.ContainsFunc(sent, func(x *reading) bool {
		newest = max(newest, x.stamp)
		return x.stamp < newest-clockTolerance
	})
}
