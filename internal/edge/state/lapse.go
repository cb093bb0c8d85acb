package state

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Lapses has, by turbine, when an import last took out a report-on-change kind, or put it back.
// In between, the farm refuses its changes, or keeps them under another id.
type Lapses map[int]map[sample.KindID]sample.Time

// noteLapses compares the catalogue in force with the next.
func (a *applier) noteLapses(next *catalog.Catalog) {
	old := a.Catalog()
	if old == nil || old == next {
		return
	}
	a.Dropped = a.Dropped.With(a.Farm, old.Names(), next.Names(), a.now)
	had, has := switchesOf(old, a.Farm), switchesOf(next, a.Farm)
	for g := range had {
		if !has[g] {
			a.noteLapse(g)
		}
	}
	for g := range has {
		if !had[g] && a.Lapses[g.Turbine][g.Kind] != 0 {
			a.noteLapse(g)
		}
	}
}

func (a *applier) noteLapse(g sample.Group) {
	if a.Lapses == nil {
		a.Lapses = Lapses{}
	}
	if a.Lapses[g.Turbine] == nil {
		a.Lapses[g.Turbine] = map[sample.KindID]sample.Time{}
	}
	a.Lapses[g.Turbine][g.Kind] = a.now
}

// switchesOf returns a farm's report-on-change groups.
func switchesOf(cat *catalog.Catalog, farm int) map[sample.Group]bool {
	groups := map[sample.Group]bool{}
	if cat.Farm(farm) == nil {
		return groups
	}
	for _, t := range cat.Farm(farm).Turbines {
		for _, kind := range cat.Models[t.Model].Kinds {
			if cat.Kinds[kind].OnChange {
				groups[sample.Group{Turbine: t.ID, Kind: kind}] = true
			}
		}
	}
	return groups
}
