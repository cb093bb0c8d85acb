package ontrends

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Column is what a rule reads of one sensor's rows, from some period on. It is stored with an alert.
type Column struct {
	Key  plan.Key
	From trend.Period
	// Mean is NaN where there is no value. The others are nil if the rule reads only means.
	Mean                []float32
	Min, Max, Deviation []float32 `cbor:",omitempty"`
}

// Columns returns all that a key's alert at some time is calculated from.
func (j Job) Columns(key plan.Key, t sample.Time) (all []Column, err error) {
	part := Causes(j.Condition, j.Catalog, j.Farm, key, t)
	from, to := trend.PeriodOf(part.Span.From), trend.PeriodOf(part.Span.To)
	blank := func() []float32 { return slices.Repeat([]float32{float32(math.NaN())}, int(to-from)) }
	places := map[sample.Group][]int{}
	for _, g := range part.Groups(j.Catalog) {
		for sensor := range j.Catalog.Kinds[g.Kind].Count {
			if isRead, inFull := j.reads(key, g.Kind, sensor); isRead {
				c := Column{Key: plan.Key{Turbine: g.Turbine, Kind: g.Kind, Sensor: sensor + 1}, From: from, Mean: blank()}
				if inFull {
					c.Min, c.Max, c.Deviation = blank(), blank(), blank()
				}
				places[g], all = append(places[g], len(all)), append(all, c)
			}
		}
	}
	for _, kind := range part.Kinds {
		if err := j.Source.Following(j.Catalog, j.Farm)(kind, from, to, func(r *trend.Row) error {
			for _, place := range places[r.Group] {
				all[place].set(r.Period, r.Stat(all[place].Key.Sensor-1))
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// reads reports whether a key's value may depend on a sensor, and on more than its means.
func (j *Job) reads(key plan.Key, kind sample.KindID, sensor int) (isRead, inFull bool) {
	has := func(list []plan.Sensors) bool {
		return slices.ContainsFunc(list, func(s plan.Sensors) bool { return s.Kind == kind && (s.Only == nil || slices.Contains(s.Only, sensor)) })
	}
	kinds := j.Catalog.Kinds
	isTested := has(j.Read) && (key.Sensor == 0 || kinds[kind].SensorName(sensor) == kinds[key.Kind].SensorName(key.Sensor-1))
	inFull = slices.ContainsFunc(j.While, func(g plan.Gate) bool { return has(g.Sensors) }) ||
		isTested && len(j.Steps) > 0 && j.Steps[0].Op == plan.Rolling && j.Steps[0].Func != plan.Mean
	return isTested || inFull || slices.ContainsFunc(j.Steps, func(s plan.Step) bool { return has(s.Other) }), inFull
}

func (c *Column) set(p trend.Period, s trend.Stat) {
	if at := p - c.From; s.Count > 0 {
		if c.Mean[at] = s.Mean; c.Min != nil {
			c.Min[at], c.Max[at], c.Deviation[at] = s.Min, s.Max, s.Deviation
		}
	}
}

// Stat returns a period's. Its Count says only whether there is one, and what is not known is NaN.
func (c *Column) Stat(p trend.Period) trend.Stat {
	at, unknown := int(p-c.From), float32(math.NaN())
	switch {
	case at < 0 || at >= len(c.Mean):
	case c.Min != nil && (isKnown(float64(c.Mean[at])) || isKnown(float64(c.Min[at]))): // Directions that cancel have no mean.
		return trend.Stat{Mean: c.Mean[at], Min: c.Min[at], Max: c.Max[at], Deviation: c.Deviation[at], Count: 1}
	case isKnown(float64(c.Mean[at])):
		return trend.Stat{Mean: c.Mean[at], Min: unknown, Max: unknown, Deviation: unknown, Count: 1}
	}
	return trend.Stat{}
}

// SourceOf gives some columns as rows. Those of one group must be adjacent.
func SourceOf(columns []Column) trend.Source {
	return func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) (err error) {
		own := slices.DeleteFunc(slices.Clone(columns), func(c Column) bool { return c.Key.Kind != kind })
		var stats []trend.Stat
		for p := from; p < to; p++ {
			for i := 0; i < len(own) && err == nil; i++ {
				key := own[i].Key
				stats = append(stats, make([]trend.Stat, max(0, key.Sensor-len(stats)))...)
				if stats[key.Sensor-1] = own[i].Stat(p); i+1 == len(own) || own[i+1].Key.Turbine != key.Turbine {
					err = visit(&trend.Row{Group: sample.Group{Turbine: key.Turbine, Kind: kind}, Period: p, Stats: stats})
					stats = stats[:0]
				}
			}
		}
		return err
	}
}
