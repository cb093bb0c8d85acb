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
	heirs   series.Heirs
	// forerunners is heirs the other way round, by their kind.
	forerunners map[sample.KindID]series.Heirs
}

// formerKinds returns a look-up of a source's. It gives nil for a kind that has no heirs.
func (s Source) formerKinds(cat *catalog.Catalog, farm int) func(sample.KindID) *former {
	found, turbine := map[sample.KindID]*former{}, cat.Farm(farm).Turbine(s.Turbine)
	return func(id sample.KindID) *former {
		f, have := found[id]
		if have || int(id) >= len(cat.Kinds) || cat.Has(turbine, id) {
			return f
		}
		heirs := series.HeirsOf(cat, []sample.KindID{id}, cat.Models[turbine.Model].Kinds)[id]
		for i, heir := range heirs {
			if !s.hasHad(&cat.Kinds[id]) && !s.hasSensor(cat, turbine, heir) {
				delete(heirs, i)
			}
		}
		if len(heirs) > 0 {
			f = &former{cat.Kinds[id].Places(), heirs, map[sample.KindID]series.Heirs{}}
		}
		for i, heir := range heirs {
			if cat.Kinds[id].OnChange != cat.Kinds[heir.Kind].OnChange {
				continue
			}
			if f.forerunners[heir.Kind] == nil {
				f.forerunners[heir.Kind] = series.Heirs{}
			}
			f.forerunners[heir.Kind][heir.Index] = catalog.Sensor{Kind: id, Index: i}
		}
		found[id] = f
		return f
	}
}

func (s Source) has(component string) bool {
	return s.Components == nil || slices.Contains(s.Components, component)
}

// hasHad reports whether a kind is in one of its components, or has been.
func (s Source) hasHad(k *catalog.Kind) bool {
	return s.has(k.Component) || slices.ContainsFunc(k.FormerComponents, s.has)
}

// hasSensor is hasHad for a sensor, under this id or an earlier one.
func (s Source) hasSensor(cat *catalog.Catalog, turbine *catalog.Turbine, sensor catalog.Sensor) bool {
	return s.hasHad(&cat.Kinds[sensor.Kind]) || slices.ContainsFunc(cat.Forerunners(turbine, sensor.Kind), func(old catalog.Forerunner) bool {
		return old.Places[sensor.Index] >= 0 && s.hasHad(&cat.Kinds[old.Kind])
	})
}
