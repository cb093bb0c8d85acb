package plan

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// StationKinds lists the kinds that the rule's gates and second sensors take from the farm's stations.
func (c *Condition) StationKinds() (kinds []sample.KindID) {
	add := func(list []Sensors) {
		for _, s := range list {
			if s.OfFarm {
				kinds = append(kinds, s.Kind)
			}
		}
	}
	for i := range c.While {
		add(c.While[i].Sensors)
	}
	for i := range c.Steps {
		add(c.Steps[i].Other)
	}
	return kinds
}

// UsesStations reports whether a turbine's task reads more than that turbine.
func (c *Condition) UsesStations() bool { return len(c.StationKinds()) > 0 }

// WithStations adds to some rising turbines the stations that the rule goes by.
func (c *Condition) WithStations(cat *catalog.Catalog, farm int, turbines []int) []int {
	stations := cat.StationsWith(farm, c.StationKinds())
	if len(stations) == 0 || len(turbines) == 0 {
		return turbines
	}
	return slices.Compact(slices.Sorted(slices.Values(append(stations, turbines...))))
}

// places lists those of the alert's own farm whose streams are saved, given its key's turbines.
func (r *Related) places(cat *catalog.Catalog, farm int, own []int) []int {
	isTurbines := func(kind sample.KindID) bool { return !knows(cat, kind) || !cat.Kinds[kind].OfFarm }
	if r.From == Farm && !slices.ContainsFunc(r.Kinds, isTurbines) {
		if stations := cat.StationsWith(farm, r.Kinds); stations != nil {
			return stations
		}
	}
	return widen(cat.Farm(farm), own, r.From)
}
