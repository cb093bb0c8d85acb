package recording

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
)

// marksOf returns the kinds by which a column's marks for "no value" are known. It may be in any unit, and of any model that has its sensor.
// So a mark that could be a reading counts only if every model names it, in that unit.
func marksOf(unit string, found []catalog.Sensor, fleet *catalog.Catalog) (marks []catalog.Kind) {
	all := rangeOfAll(unit, found, fleet)
	isNamedByAll := func(mark float64) bool {
		return !slices.ContainsFunc(found, func(s catalog.Sensor) bool {
			k := &fleet.Kinds[s.Kind]
			return !lang.SameUnit(k.Unit, unit) || !k.IsNoValue(mark)
		})
	}
	for i, s := range found {
		if i > 0 && s.Kind == found[i-1].Kind {
			continue
		}
		k, own := &fleet.Kinds[s.Kind], all
		own.Coding = k.Coding
		for at, mark := range k.Marks() {
			if all.Min == all.Max || all.RulesOut(mark) || isNamedByAll(mark) {
				own.NoValue = append(own.NoValue, k.NoValue[at])
			}
		}
		marks = append(marks, own)
	}
	return marks
}

// rangeOfAll returns a kind whose range, in some unit, holds that of each sensor. It has none if one of those is not known.
func rangeOfAll(unit string, found []catalog.Sensor, fleet *catalog.Catalog) catalog.Kind {
	all := catalog.Kind{Class: fleet.Kinds[found[0].Kind].Class}
	var ends []float64
	for _, s := range found {
		k := &fleet.Kinds[s.Kind]
		scale, shift, ok := lang.Conversion(k.Unit, unit)
		if !ok || k.Min == k.Max {
			return all
		}
		ends = append(ends, k.Min*scale+shift, k.Max*scale+shift)
	}
	all.Min, all.Max = slices.Min(ends), slices.Max(ends)
	return all
}
