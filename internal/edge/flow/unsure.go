package flow

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// unsureOf names the values that an alert went by, and that may have been out of date. Nothing that a task could wait for would settle that.
func (r *run) unsureOf(f *finding) (without []records.Skip) {
	if stage.IsSilence(r.condition(), f.Severity, f.Value) {
		if without = r.replaysIn(f); len(r.condition().While) == 0 {
			return without
		}
	}
	causes := sample.Span{From: f.Time - r.condition().Leeway(f.Severity) - 1, To: f.Time}
	for _, g := range slices.SortedFunc(maps.Keys(r.timings), compareGroups) {
		for _, c := range r.timings[g].Within(causes) {
			isNamed := slices.ContainsFunc(without, func(skip records.Skip) bool { return skip.Group == g && skip.Unsure == c.Unsure })
			if c.Unsure != "" && !isNamed && r.restsOn(f.Key, g.Kind) {
				without = append(without, records.Skip{Group: g, Span: sample.Span{From: c.UnsureSince(), To: c.Span.To}, Unsure: c.Unsure})
			}
		}
	}
	return without
}

// replaysIn names the values that came during a silence, and were not heard, since they may be a broker's old ones.
func (r *run) replaysIn(f *finding) (without []records.Skip) {
	silence := sample.Span{From: f.Time - sample.Time(f.Value*float64(sample.Second)), To: f.Time}
	for _, g := range slices.SortedFunc(maps.Keys(r.timings), compareGroups) {
		i := slices.IndexFunc(r.timings[g], func(c records.Caveat) bool { return c.Unsure == records.MayBeReplay && silence.Has(c.Span.From) })
		if i >= 0 && r.restsOn(f.Key, g.Kind) {
			without = append(without, records.Skip{Group: g, Span: r.timings[g][i].Span.Clip(silence), Unsure: records.MayBeReplay})
		}
	}
	return without
}

// unnamedUnsure leaves out those that an alert has taken over from the ledger.
func (f *finding) unnamedUnsure() []records.Skip {
	return slices.DeleteFunc(slices.Clone(f.unsure), func(skip records.Skip) bool { return slices.Contains(f.Without, skip) })
}

// notePresumed takes a stretch whose silences are tested.
func (r *run) notePresumed(g sample.Group, stretch *series.Stretch) {
	for heard := range sample.Runs(stretch.Heard) {
		if len(heard.Quality) == 0 || sample.Quality(heard.Quality[0]) != sample.Presumed {
			continue
		}
		if r.presumed == nil {
			r.presumed = map[sample.Group]sample.Span{}
		}
		span := sample.Span{From: heard.Start - column.RestateEvery, To: heard.Time(heard.Count-1) + column.RestateEvery}
		if r.presumed[g].To >= span.From {
			span = span.Hull(r.presumed[g])
		}
		r.presumed[g] = span
	}
}

// unsureNow lists the run's inputs whose latest values may be out of date.
func (r *run) unsureNow() (list []records.UnsureInput) {
	for g, span := range r.presumed {
		if span.Has(r.done) {
			list = append(list, records.UnsureInput{Kind: g.Kind, Why: records.NoSignOfLife, Since: span.From, Turbines: []int{g.Turbine}})
		}
	}
	for g, caveats := range r.timings {
		for _, c := range caveats {
			if c.Unsure != "" && c.Span.Has(r.done) {
				list = append(list, records.UnsureInput{Kind: g.Kind, Why: c.Unsure, Since: c.UnsureSince(), Turbines: []int{g.Turbine}})
			}
		}
	}
	return list
}
