package plan

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// longestInterval bounds what a recording's sparsest column can ask of a rule.
const longestInterval = 7 * 24 * sample.Hour

// Interval is the declared time between a kind's samples on a turbine: zero if it reports on change.
func Interval(cat *catalog.Catalog, t *catalog.Turbine, kind sample.KindID) sample.Time {
	hz := cat.Hz(t, kind)
	if cat.Kinds[kind].OnChange || hz <= 0 {
		return 0
	}
	return sample.Time(math.Round(min(1000/hz, 1000*longestInterval.Seconds()))) * sample.Millisecond
}

// staleAt is the age at which a value becomes unknown, if samples come at an interval.
func staleAt(interval sample.Time) sample.Time { return max(Stale, interval*3/2) }

// StaleOn is the age at which the sensors' values on one turbine become unknown.
func (s *Sensors) StaleOn(cat *catalog.Catalog, t *catalog.Turbine) sample.Time {
	slowest := max(Stale, s.Stale)
	if !s.ByTurbine {
		return slowest
	}
	return min(slowest, staleAt(Interval(cat, t, s.Kind)))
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
}

func (s *Sensors) allowForRates(cat *catalog.Catalog, turbines []*catalog.Turbine) {
	var ages []sample.Time
	for _, t := range turbines {
		if cat.Has(t, s.Kind) {
			ages = append(ages, staleAt(Interval(cat, t, s.Kind)))
		}
	}
	s.Stale, s.ByTurbine = 0, false
	if len(ages) > 0 && slices.Max(ages) > Stale {
		s.Stale, s.ByTurbine = slices.Max(ages), slices.Min(ages) < slices.Max(ages)
	}
}
