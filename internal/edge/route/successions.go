package route

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Successions returns the imports that have given a turbine a kind, newest first.
func (t *Table) Successions(g sample.Group) (list []series.Succession) {
	if len(t.Imports) == 0 {
		return nil
	}
	var after sample.Kinds
	if turbine := t.Catalog.Farm(t.Farm).Turbine(g.Turbine); turbine != nil {
		after = sample.KindsOf(t.Catalog.Models[turbine.Model].Kinds...)
	}
	until := sample.Forever
	for _, imported := range slices.Backward(t.Imports) {
		before, changed := imported.Turbines[g.Turbine]
		if !changed {
			continue
		}
		switch had, has := before.Kinds.Has(g.Kind), after.Has(g.Kind); {
		case has && !had:
			list = append(list, series.Succession{Kind: g.Kind, Span: sample.Span{To: imported.At}, Until: until, From: t.forerunners(g, before.Kinds, after)})
		case had && !has:
			if until = imported.At; list != nil {
				list[len(list)-1].Span.From = until
			}
		}
		after = before.Kinds
	}
	return list
}

// forerunners takes a turbine's kinds before and after an import. It returns those whose values mean the same as a group's.
func (t *Table) forerunners(g sample.Group, before, after sample.Kinds) (list []series.Forerunner) {
	known := func(kinds sample.Kinds) []sample.KindID { // Headquarters may have gone back to an earlier catalogue.
		return slices.DeleteFunc(slices.Collect(kinds.All()), func(id sample.KindID) bool { return int(id) >= len(t.Catalog.Kinds) })
	}
	for _, gone := range known(before.Minus(after)) {
		shape, heirs := t.Shape(sample.Group{Turbine: g.Turbine, Kind: gone}), series.HeirsOf(t.Catalog, gone, known(after.Minus(before)))
		maps.DeleteFunc(heirs, func(_ int, heir catalog.Sensor) bool { return heir.Kind != g.Kind })
		if len(heirs) > 0 && shape.OnChange == t.Catalog.Kinds[g.Kind].OnChange {
			list = append(list, series.Forerunner{Shape: shape, Heirs: heirs})
		}
	}
	return list
}
