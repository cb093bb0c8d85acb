package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Lapses has when an import last took away a way of reporting each report-on-change sensor: its turbine,
// its id, or a name or tag. The farm may have refused a change since, or kept it under another id.
// A group's times are by sensor, and zero where there was no such import. They are replaced, and never changed.
type Lapses map[int]map[sample.KindID][]sample.Time

// Of returns a group's times.
func (l Lapses) Of(g sample.Group) []sample.Time { return l[g.Turbine][g.Kind] }

func (l *Lapses) note(turbine int, kind *catalog.Kind, sensor int, at sample.Time) {
	if *l == nil {
		*l = Lapses{}
	}
	kinds := map[sample.KindID][]sample.Time{}
	maps.Copy(kinds, (*l)[turbine])
	times := make([]sample.Time, max(kind.Count, len(kinds[kind.ID])))
	copy(times, kinds[kind.ID])
	times[sensor] = at
	kinds[kind.ID] = times
	(*l)[turbine] = kinds
}

// noteLapses compares the catalogue in force with the next.
func (a *applier) noteLapses(next *catalog.Catalog) {
	old := a.Catalog()
	if a.Level < Level3 || old == nil || old == next || old.Farm(a.Farm) == nil {
		return
	}
	was, is := old.Names(), next.Names()
	for _, before := range old.Farm(a.Farm).Turbines {
		after := next.Farm(a.Farm).Turbine(before.ID)
		if before.Name != "" && is.Turbine(a.Farm, before.Name) != after {
			after = nil
		}
		for _, id := range old.Models[before.Model].Kinds {
			kind := &old.Kinds[id]
			for index := 0; kind.OnChange && index < kind.Count; index++ {
				sensor := catalog.Sensor{Kind: id, Index: index}
				isLost := func(name string) bool { return was.Means(&before, name, sensor) && !is.Means(after, name, sensor) }
				if after == nil || !next.Has(after, id) || slices.ContainsFunc(kind.Spellings(index), isLost) {
					a.Lapses.note(before.ID, kind, index, a.now)
				}
			}
		}
	}
}
