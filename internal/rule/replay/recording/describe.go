package recording

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
)

// assumedHz is the rate of a recording with only one row.
const assumedHz = 10

// differences says why a column that names a sensor of several models can't stand for the first of them, if it can't.
func differences(c *column, found []catalog.Sensor, fleet *catalog.Catalog) error {
	first := &fleet.Kinds[found[0].Kind]
	for _, s := range found[1:] {
		if k := &fleet.Kinds[s.Kind]; !slices.Equal(k.States, first.States) || c.Unit == "" && k.Unit != first.Unit && !lang.SameUnit(k.Unit, first.Unit) {
			return fmt.Errorf("the catalogue's models differ in the states or the unit of %q: give --catalog a sheet with the sensors of this turbine's model alone", c.Name)
		}
	}
	return nil
}

// describe makes the recording's catalogue, and gives each column its sensor.
// A kind with too few samples to show its rate gets that of the rows.
func describe(columns []*column, rows []Row, fleet *catalog.Catalog) *catalog.Catalog {
	cat := &catalog.Catalog{
		Version: 1, Kinds: slices.Clone(fleet.Kinds), Models: []catalog.Model{{Name: "recording"}},
		Farms: []catalog.Farm{{ID: Farm, Turbines: []catalog.Turbine{{ID: Turbine, Feeder: 1}}}},
	}
	names, byName := fleet.Names(), map[string]*column{}
	taken, firstOf := map[catalog.Sensor]bool{}, map[sample.KindID]*column{}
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
			c.fault = cmp.Or(c.fault, differences(c, found, fleet))
			if unit := cat.Kinds[c.sensor.Kind].Unit; c.Unit == "" || lang.SameUnit(c.Unit, unit) {
				c.Unit = unit
			}
			c.marks = marksOf(c.Unit, found, fleet)
		}
		isOwn := len(found) == 0 || taken[c.sensor]
		if first := firstOf[c.sensor.Kind]; !isOwn && first != nil && c.Unit != first.Unit {
			isOwn = true
			first.fault = fmt.Errorf("columns %q and %q are sensors of one set, in different units: convert or rename one", first.Heading, c.Heading)
		}
		if isOwn {
			own := catalog.Kind{ID: sample.KindID(len(cat.Kinds)), Name: c.Name, Component: "recorded"}
			if len(found) > 0 {
				like := &cat.Kinds[c.sensor.Kind]
				own.Unit, own.Class = like.Unit, like.Class
				like.Aliases = slices.DeleteFunc(slices.Clone(like.Aliases), func(a string) bool { return catalog.Fold(a) == catalog.Fold(c.Name) })
			}
			c.sensor, cat.Kinds = catalog.Sensor{Kind: own.ID}, append(cat.Kinds, own)
		}
		k := &cat.Kinds[c.sensor.Kind]
		if firstOf[k.ID] == nil {
			k.Count, k.Hz, firstOf[k.ID] = 0, 0, c
			cat.Models[0].Kinds = append(cat.Models[0].Kinds, k.ID)
		}
		if c.Unit != "" && c.Unit != k.Unit {
			k.Unit, k.Min, k.Max = c.Unit, 0, 0
		}
		if k.Component == "recorded" && k.LooksLikeDirection() {
			k.Class, c.marks = catalog.Direction, append(c.marks, catalog.Kind{Class: catalog.Direction})
		}
		if k.Class == catalog.Direction && k.InRadians() {
			c.fault = fmt.Errorf("column %q is a direction in radians: convert it to degrees, so that it wraps round", c.Heading)
		}
		k.Count, k.Hz = max(k.Count, c.sensor.Index+1), max(k.Hz, rateOf(c.sampleTimes()))
		taken[c.sensor] = true
	}
	rowTimes := make([]sample.Time, len(rows))
	for i := range rows {
		rowTimes[i] = rows[i].Time
	}
	for id := range firstOf {
		k := &cat.Kinds[id]
		k.Hz, k.Tags = cmp.Or(k.Hz, rateOf(rowTimes), assumedHz), k.Tags[:min(len(k.Tags), k.Count)]
	}
	slices.Sort(cat.Models[0].Kinds)
	return cat
}
