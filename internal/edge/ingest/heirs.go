package ingest

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// An import may give a sensor a new id, while its gateway goes on with the old one, or has a backlog under that.
// Such runs are kept under both: earlier tasks and windows read the old id, and the rest the new.

// former is a kind that a source doesn't have in the catalogue that is in force, though it may have had.
type former struct {
	sensors int
	// heirs has, by index, the sensors that have taken the place of its own, with the same unit.
	heirs map[int]catalog.Sensor
}

// formerKinds returns a look-up of a source's. It gives nil for a kind that has no heirs.
func (s Source) formerKinds(cat *catalog.Catalog, farm int) func(sample.KindID) *former {
	found, turbine := map[sample.KindID]*former{}, cat.Farm(farm).Turbine(s.Turbine)
	return func(id sample.KindID) *former {
		f, have := found[id]
		if have || int(id) >= len(cat.Kinds) || cat.Has(turbine, id) {
			return f
		}
		heirs := series.Heirs(cat, turbine, id)
		for i, heir := range heirs {
			was, is := &cat.Kinds[id], &cat.Kinds[heir.Kind]
			if was.Unit != is.Unit || !s.has(was.Component) && !s.has(is.Component) {
				delete(heirs, i)
			}
		}
		if len(heirs) > 0 {
			f = &former{cat.Kinds[id].Count, heirs}
		}
		found[id] = f
		return f
	}
}

func (s Source) has(component string) bool {
	return s.Components == nil || slices.Contains(s.Components, component)
}

// heirsOf returns a run's samples as the heirs'. It reports false if some have none.
func (f *former) heirsOf(r *sample.Run) (runs []sample.Run, isWhole bool) {
	first, inRow := f.heirs[r.First], true
	for i := range r.Sensors {
		heir, ok := f.heirs[r.First+i]
		inRow = inRow && ok && heir == catalog.Sensor{Kind: first.Kind, Index: first.Index + i}
	}
	if inRow {
		run := *r
		run.Kind, run.First = first.Kind, first.Index
		return []sample.Run{run}, true
	}
	for i := r.First; i < r.First+r.Sensors; i++ {
		if heir, ok := f.heirs[i]; ok {
			run, _ := r.Column(i)
			run.Kind, run.First = heir.Kind, heir.Index
			runs = append(runs, run)
		}
	}
	return runs, len(runs) == r.Sensors
}
