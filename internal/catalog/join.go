package catalog

import (
	"fmt"
	"slices"
)

// With returns a catalogue that also has the farms, turbines and sensors of an earlier version,
// for what holds samples from both sides of an import.
func (c *Catalog) With(earlier *Catalog) *Catalog {
	out := &Catalog{Version: c.Version, Kinds: slices.Clone(c.Kinds), Models: slices.Clone(c.Models), Farms: slices.Clone(c.Farms)}
	for _, farm := range earlier.Farms {
		i, has := slices.BinarySearchFunc(out.Farms, farm.ID, func(f Farm, id int) int { return f.ID - id })
		if !has {
			out.Farms = slices.Insert(out.Farms, i, Farm{ID: farm.ID})
		}
		turbines := slices.Clone(out.Farms[i].Turbines)
		for _, was := range farm.Turbines {
			at, has := slices.BinarySearchFunc(turbines, was.ID, func(t Turbine, id int) int { return t.ID - id })
			kinds := earlier.Models[was.Model].Kinds
			if has {
				kinds = slices.Concat(kinds, out.Models[turbines[at].Model].Kinds)
			} else {
				turbines = slices.Insert(turbines, at, Turbine{ID: was.ID, Feeder: was.Feeder, Hz: was.Hz})
				if was.Station {
					turbines[at].Station, turbines[at].Name = true, fmt.Sprintf("%s (v%d)", was.Name, earlier.Version)
				}
			}
			turbines[at].Model = out.modelOf(Model{Kinds: slices.Compact(slices.Sorted(slices.Values(kinds)))}, earlier.Version)
		}
		out.Farms[i].Turbines = turbines
	}
	inUse := c.InUse()
	for _, id := range earlier.InUse() {
		if k := &out.Kinds[id]; !slices.Contains(inUse, id) { // Another may have taken its names.
			k.Name, k.Aliases, k.Tags, k.Former = fmt.Sprintf("%s (v%d)", k.Name, earlier.Version), nil, nil, nil
		}
	}
	return out
}

// modelOf returns the index of a model that has the same kinds as another, and adds that if there is none.
func (c *Catalog) modelOf(m Model, version int) int {
	if i := slices.IndexFunc(c.Models, func(other Model) bool { return slices.Equal(other.Kinds, m.Kinds) }); i >= 0 {
		return i
	}
	m.Name = fmt.Sprintf("model %d with version %d", len(c.Models)+1, version)
	c.Models = append(c.Models, m)
	return len(c.Models) - 1
}
