package ingesttest

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Redate does what a source stage would for a turbine's samples that have arrived since some time, and returns how many entries it logged.
func (l *Log) Redate(turbine int, since sample.Time, formers ...catalog.Former) int {
	c := l.correction(turbine, since, formers)
	for _, clock := range c.Clocks {
		if err := l.SetClock(l.t.Context(), clock); err != nil {
			l.t.Fatal(err)
		}
	}
	for _, e := range slices.Concat(c.Copies, c.Voids) {
		if err := l.Add(l.t.Context(), "", e, func() {}); err != nil {
			l.t.Fatal(err)
		}
	}
	return len(c.Copies) + len(c.Voids)
}

func (l *Log) correction(turbine int, since sample.Time, formers []catalog.Former) *series.Correction {
	var entries []log.Entry
	var kinds sample.Kinds
	for _, e := range slices.Backward(l.Entries(turbine)) { // Their order must not matter.
		for kind := range e.Kinds.All() { // Each log has only the kinds of its lanes.
			entries = append(entries, e.Only(sample.KindsOf(kind)))
		}
		kinds = kinds.Or(e.Kinds)
	}
	lineages := series.LineagesOf(formers, l.Catalog(), 1, turbine)
	kinds = kinds.Or(lineages.Kinds())
	var shapes []series.Shape
	for kind := range kinds.All() {
		shapes = append(shapes, l.shape(turbine, kind))
	}
	return series.Correct(entries, shapes, lineages, kinds, dating.Terms{Clocks: l.Clocks(turbine), Settled: since}, sample.Now())
}
