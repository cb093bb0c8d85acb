package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

// Partition is the share of a rule that one task runs.
type Partition struct {
	Turbine   int    // Zero for the whole farm.
	Component string // Set only when an ungrouped rule reads several components.
}

// Partitions lists the tasks that a rule needs on a farm.
func Partitions(c *plan.Condition, cat *catalog.Catalog, farm int) []Partition {
	if c.OnTrends {
		return nil
	}
	watched := c.Watched(cat, farm)
	if len(watched) > 0 && c.AcrossTurbines() {
		return []Partition{{}}
	}
	var out []Partition
	for _, id := range watched {
		first := len(out)
		for _, s := range c.Read {
			p := PartitionOf(c, cat, plan.Key{Turbine: id, Kind: s.Kind})
			if cat.Has(cat.Farm(farm).Turbine(id), s.Kind) && !slices.Contains(out[first:], p) {
				out = append(out, p)
			}
		}
	}
	return out
}

// PartitionOf returns the partition that raises a key's alerts.
func PartitionOf(c *plan.Condition, cat *catalog.Catalog, key plan.Key) Partition {
	switch {
	case c.AcrossTurbines():
		return Partition{}
	case !grouped(c) && spansComponents(c, cat) && int(key.Kind) < len(cat.Kinds):
		return Partition{Turbine: key.Turbine, Component: cat.Kinds[key.Kind].Component}
	}
	return Partition{Turbine: key.Turbine}
}

func grouped(c *plan.Condition) bool {
	return testGroup(c) != "" || slices.ContainsFunc(c.Steps, func(s plan.Step) bool { return s.Group != "" })
}

// testGroup is the level at which the detector merges. A rule's tests share it.
func testGroup(c *plan.Condition) plan.Level {
	if len(c.Tests) == 0 {
		return ""
	}
	return c.Tests[0].Group
}

func spansComponents(c *plan.Condition, cat *catalog.Catalog) bool {
	return slices.ContainsFunc(c.Read, func(s plan.Sensors) bool {
		return cat.Kinds[s.Kind].Component != cat.Kinds[c.Read[0].Kind].Component
	})
}
