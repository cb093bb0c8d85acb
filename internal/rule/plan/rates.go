package plan

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// longestInterval bounds what a recording's sparsest column can ask of a rule.
const longestInterval = 7 * 24 * sample.Hour

// manySamples is how many a window needs for one more or less to be lost in a sensor's noise.
const manySamples = 500

// Interval is the declared time between a kind's samples on a turbine: zero if it reports on change.
func Interval(cat *catalog.Catalog, t *catalog.Turbine, kind sample.KindID) sample.Time {
	hz := cat.Hz(t, kind)
	if cat.Kinds[kind].OnChange || hz <= 0 {
		return 0
	}
	return sample.Time(math.Round(min(1000/hz, 1000*longestInterval.Seconds()))) * sample.Millisecond
}

// StaleAt is the age at which a value becomes unknown, if samples come at an interval.
func StaleAt(interval sample.Time) sample.Time { return max(Stale, interval*3/2) }

// StaleOn is the age at which the sensors' values on one turbine become unknown.
func (s *Sensors) StaleOn(cat *catalog.Catalog, t *catalog.Turbine) sample.Time {
	slowest := max(Stale, s.Stale)
	if !s.ByTurbine {
		return slowest
	}
	return min(slowest, StaleAt(Interval(cat, t, s.Kind)))
}

// Samplers returns a watched turbine, or a station that it goes by, of each model and rate. Between them, they have all of the rule's rates.
func (c *Condition) Samplers(cat *catalog.Catalog) (out []*catalog.Turbine) {
	type sort struct {
		model int
		hz    float64
	}
	seen := map[sort]bool{}
	for i := range cat.Farms {
		farm := &cat.Farms[i]
		for _, id := range c.WithStations(cat, farm.ID, c.Watched(cat, farm.ID)) {
			if t := farm.Turbine(id); !seen[sort{t.Model, t.Hz}] {
				out, seen[sort{t.Model, t.Hz}] = append(out, t), true
			}
		}
	}
	return out
}

// AllowForRates keeps each slow sensor's value fresh for one and a half of its intervals,
// and has a rolling step count the values that stay in force between samples.
func (c *Condition) AllowForRates(cat *catalog.Catalog) {
	lists := [][]Sensors{c.Read}
	for _, g := range c.While {
		lists = append(lists, g.Sensors)
	}
	for _, s := range c.Steps {
		lists = append(lists, s.Other)
	}
	turbines := c.Samplers(cat)
	for _, list := range lists {
		for i := range list {
			list[i].allowForRates(cat, turbines)
		}
	}
	if len(c.Steps) > 0 {
		c.Steps[0].Holds = c.needsHolding(cat, turbines)
	}
	for i := range c.Steps {
		if s := &c.Steps[i]; s.Curves != nil {
			s.AllowsForHoles = true
			s.SlowWind = slices.ContainsFunc(turbines, func(t *catalog.Turbine) bool { return s.HasSlowWind(cat, t) })
			// The wind weighs by how long it stands. Power must too, unless its samples are so many that it comes to the same.
			c.Steps[0].Holds = c.Steps[0].Holds || s.SlowWind || slices.ContainsFunc(turbines, func(t *catalog.Turbine) bool {
				return hasInterval(cat, t, c.Read, max(Tick, s.OtherWindow/manySamples))
			})
		}
	}
}

// HasSlowWind reports whether a power curve's window holds fewer than two of a turbine's or station's wind samples.
func (s *Step) HasSlowWind(cat *catalog.Catalog, t *catalog.Turbine) bool {
	return hasInterval(cat, t, s.Other, s.OtherWindow/2)
}

// hasInterval reports whether a turbine has some of the sensors, with over some time between their samples.
func hasInterval(cat *catalog.Catalog, t *catalog.Turbine, sensors []Sensors, over sample.Time) bool {
	return slices.ContainsFunc(sensors, func(s Sensors) bool { return cat.Has(t, s.Kind) && Interval(cat, t, s.Kind) > over })
}

func (s *Sensors) allowForRates(cat *catalog.Catalog, turbines []*catalog.Turbine) {
	var ages []sample.Time
	for _, t := range turbines {
		if cat.Has(t, s.Kind) {
			ages = append(ages, StaleAt(Interval(cat, t, s.Kind)))
		}
	}
	s.Stale, s.ByTurbine = 0, false
	if len(ages) > 0 && slices.Max(ages) > Stale {
		s.Stale, s.ByTurbine = slices.Max(ages), slices.Min(ages) < slices.Max(ages)
	}
}
