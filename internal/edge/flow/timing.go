package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// noteTimings takes what a stretch says of its times, and forgets what can't bear on a later alert.
func (r *run) noteTimings(g sample.Group, stretch *series.Stretch) {
	list := r.timings[g].AddTimings(stretch.Caveats)
	if len(list) == 0 {
		return
	}
	if r.timings == nil {
		r.timings = map[sample.Group]records.Caveats{}
	}
	for i := range list {
		list[i].Span.From = max(list[i].Span.From, r.done-r.warmUp)
	}
	r.timings[g] = slices.DeleteFunc(list, func(c records.Caveat) bool { return c.Span.Empty() })
}

// timingOf returns the least trusted timing of the samples that raised an alert. A silence goes by the farm's own clock.
func (r *run) timingOf(f *finding) (worst records.AlertTiming) {
	if len(r.timings) == 0 || stage.IsSilence(r.condition(), f.Severity, f.Value) {
		return worst
	}
	causes := sample.Span{From: f.Time - r.condition().Leeway(f.Severity), To: f.Time}
	for g, list := range r.timings {
		if r.restsOn(f.Key, g.Kind) {
			for _, c := range list.Within(causes) {
				worst = worst.With(&c)
			}
		}
	}
	return worst
}

// restsOn reports whether a key's alerts can depend on one of the kinds that their task reads.
func (s *spec) restsOn(key plan.Key, kind sample.KindID) bool {
	c := s.condition()
	has := func(list []plan.Sensors) bool {
		return slices.ContainsFunc(list, func(sensors plan.Sensors) bool { return sensors.Kind == kind })
	}
	return key.Sensor == 0 || key.Kind == kind || !has(c.Read) || c.AcrossTurbines() ||
		slices.ContainsFunc(c.Steps, func(step plan.Step) bool { return has(step.Other) }) ||
		slices.ContainsFunc(c.While, func(gate plan.Gate) bool { return has(gate.Sensors) })
}
