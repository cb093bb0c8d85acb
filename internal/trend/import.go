package trend

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Value is one sensor's Stat of one period.
type Value struct {
	Group  sample.Group
	Sensor int
	Period Period
	Scale  Scale
	Stat
	// Removes takes away an imported value with this Mean, in place of storing it.
	Removes bool
	// Former is the sensor's earlier ids. What has been imported under those is replaced too.
	Former []catalog.Sensor
}

// Sensors lists the sensor's earlier ids, and then its own.
func (v *Value) Sensors() []catalog.Sensor {
	return append(slices.Clip(v.Former), catalog.Sensor{Kind: v.Group.Kind, Index: v.Sensor})
}

// CellsOf lists those of some values.
func CellsOf(values []Value) (cells []Cell) {
	listed := map[Cell]bool{}
	for _, v := range values {
		for _, sensor := range v.Sensors() {
			if cell := (Cell{Period: v.Period, Kind: sensor.Kind}); !listed[cell] {
				cells, listed[cell] = append(cells, cell), true
			}
		}
	}
	return cells
}

// Show sets a row's numbers.
func (s Stat) Show(r *api.TrendRow) {
	known := func(v *float32) *float32 {
		if *v != *v {
			return nil
		}
		return v
	}
	r.Mean, r.Min, r.Max, r.Deviation = known(&s.Mean), known(&s.Min), known(&s.Max), known(&s.Deviation)
	if r.Imported = s.Imported; !s.Imported {
		r.Count = int(s.Count)
	}
}

// Importer checks rows from outside against a catalogue.
type Importer struct {
	cat    *catalog.Catalog
	names  *catalog.Names
	found  map[modelsName]catalog.Sensor
	former map[modelsSensor][]catalog.Sensor
}

type modelsSensor struct {
	model int
	catalog.Sensor
}

type modelsName struct {
	model int
	name  string
}

// NewImporter returns one that belongs to one goroutine.
func NewImporter(cat *catalog.Catalog) *Importer {
	return &Importer{cat, cat.Names(), map[modelsName]catalog.Sensor{}, map[modelsSensor][]catalog.Sensor{}}
}

func (im *Importer) formerOf(turbine *catalog.Turbine, own catalog.Sensor) []catalog.Sensor {
	sensor := modelsSensor{turbine.Model, own}
	former, found := im.former[sensor]
	if !found {
		for _, old := range im.cat.Forerunners(turbine, sensor.Kind) {
			if place := old.Places[sensor.Index]; place >= 0 {
				former = append(former, catalog.Sensor{Kind: old.Kind, Index: place})
			}
		}
		im.former[sensor] = former
	}
	return former
}

// Value returns what a row says, or why it can't be right. It leaves the unit to the caller. The value weighs as much as a period that lacks no sample.
func (im *Importer) Value(r *api.TrendRow) (Value, error) {
	turbine := im.cat.Farm(r.Farm).Turbine(r.Turbine)
	if turbine == nil {
		return Value{}, errors.New("the catalogue has no such turbine")
	}
	name := modelsName{turbine.Model, r.Sensor}
	sensor, found := im.found[name]
	if !found {
		if sensor, found = im.names.Lookup(turbine, r.Sensor); !found {
			return Value{}, errors.New("that names no single sensor of the turbine")
		}
		im.found[name] = sensor
	}
	v := Value{Group: sample.Group{Turbine: r.Turbine, Kind: sensor.Kind}, Sensor: sensor.Index, Period: PeriodOf(sample.Time(r.Time)), Former: im.formerOf(turbine, sensor)}
	if v.Period == 0 || v.Period.Start() != sample.Time(r.Time) {
		return v, errors.New("its time is not a multiple of ten minutes")
	}
	if v.Scale = ScaleOf(&im.cat.Kinds[sensor.Kind]); r.Mean == nil {
		return v, nil
	}
	given := func(v *float32) float32 {
		if v == nil {
			return float32(math.NaN())
		}
		return *v
	}
	v.Removes = r.Remove
	kind, hz := &im.cat.Kinds[sensor.Kind], im.cat.Hz(turbine, sensor.Kind)
	if kind.OnChange {
		hz = 1
	}
	v.Stat = Stat{
		Mean: float32(v.Scale.Wrap(float64(*r.Mean))), Min: given(r.Min), Max: given(r.Max), Deviation: given(r.Deviation),
		Count: uint32(max(1, math.Round(hz*Step.Seconds()))), Imported: true,
	}
	return v, nil
}

// Impossible says why no working sensor of a kind can have given a row's numbers, as with -9999 for "no data". It is nil if one can.
func Impossible(r *api.TrendRow, kind *catalog.Kind) error {
	low, high := kind.Possible()
	switch {
	case r.Mean == nil:
		return nil
	case r.Deviation != nil && *r.Deviation < 0:
		return fmt.Errorf("its deviation, %v, is below zero", *r.Deviation)
	case kind.Class != catalog.Direction && r.Min != nil && r.Max != nil && *r.Min > *r.Max:
		return fmt.Errorf("its minimum, %v, is above its maximum, %v", *r.Min, *r.Max)
	}
	for _, v := range []*float32{r.Mean, r.Min, r.Max} {
		if v != nil && low < high && (float64(*v) < low || float64(*v) > high) {
			return fmt.Errorf("%v is far outside what the catalogue says that it can measure", *v)
		} else if v != nil && kind.IsNoValue(float64(*v)) {
			return fmt.Errorf("%v is the sensor's mark for no value", *v)
		}
	}
	return nil
}
