package recording

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// assumedHz is the rate of a column with too few samples to tell.
const assumedHz = 10

// describe makes the recording's catalogue, and gives each column its sensor.
func describe(columns []*column, fleet *catalog.Catalog) *catalog.Catalog {
	cat := &catalog.Catalog{
		Version: 1, Kinds: slices.Clone(fleet.Kinds), Models: []catalog.Model{{Name: "recording"}},
		Farms: []catalog.Farm{{ID: Farm, Turbines: []catalog.Turbine{{ID: Turbine, Feeder: 1}}}},
	}
	names, byName := fleet.Names(), map[string]*column{}
	taken, used := map[catalog.Sensor]bool{}, map[sample.KindID]bool{}
	for _, c := range columns {
		if twin := byName[c.Name]; twin != nil {
			c.sensor = twin.sensor
			twin.fault = fmt.Errorf("columns %d and %d are both called %q: rename one", twin.index+1, c.index+1, c.Name)
			continue
		}
		byName[c.Name] = c

		found := names.Find(c.Name)
		if len(found) > 0 {
			c.sensor = catalog.Sensor{Kind: found[0].Kind, Index: max(0, found[0].Index)}
		}
		if len(found) == 0 || taken[c.sensor] || used[c.sensor.Kind] && c.Unit != "" && c.Unit != cat.Kinds[c.sensor.Kind].Unit {
			own := catalog.Kind{ID: sample.KindID(len(cat.Kinds)), Name: c.Name, Component: "recorded"}
			if len(found) > 0 {
				like := &cat.Kinds[c.sensor.Kind]
				own.Unit, own.Class = like.Unit, like.Class
				like.Aliases = slices.DeleteFunc(slices.Clone(like.Aliases), func(a string) bool { return catalog.Fold(a) == catalog.Fold(c.Name) })
			}
			c.sensor, cat.Kinds = catalog.Sensor{Kind: own.ID}, append(cat.Kinds, own)
		}
		k := &cat.Kinds[c.sensor.Kind]
		if !used[k.ID] {
			k.Count, k.Hz = 0, 0
			cat.Models[0].Kinds = append(cat.Models[0].Kinds, k.ID)
		}
		if c.Unit != "" && c.Unit != k.Unit {
			k.Unit, k.Min, k.Max = c.Unit, 0, 0
		}
		if k.Component == "recorded" && k.LooksLikeDirection() {
			k.Class = catalog.Direction
		}
		k.Count, k.Hz = max(k.Count, c.sensor.Index+1), max(k.Hz, c.hz())
		taken[c.sensor], used[k.ID] = true, true
	}
	for id := range used {
		k := &cat.Kinds[id]
		k.Hz, k.Tags = cmp.Or(k.Hz, assumedHz), k.Tags[:min(len(k.Tags), k.Count)]
	}
	slices.Sort(cat.Models[0].Kinds)
	return cat
}

// hz is the column's usual rate to three digits, or 0 if it has no two samples.
func (c *column) hz() float64 {
	run := c.run()
	var gaps []sample.Time
	for row := 1; row < run.Count; row++ {
		gaps = append(gaps, run.Time(row)-run.Time(row-1))
	}
	if len(gaps) == 0 {
		return 0
	}
	slices.Sort(gaps)
	hz, _ := strconv.ParseFloat(fmt.Sprintf("%.3g", 1/gaps[(len(gaps)-1)/2].Seconds()), 64)
	return hz
}
