package catalog

import (
	"cmp"
	"fmt"
	"reflect"
	"regexp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// With returns a catalogue that also has the farms, turbines and sensors of an earlier version,
// for what holds samples from both sides of an import. A turbine that has changed its model has the kinds of both,
// so two of its sensors may have one name.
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
			model := earlier.Models[was.Model]
			if has {
				model = out.Models[turbines[at].Model]
			} else {
				turbines = slices.Insert(turbines, at, Turbine{ID: was.ID, Feeder: was.Feeder, Hz: was.Hz})
				if was.Station {
					turbines[at].Station, turbines[at].Name = true, fmt.Sprintf("%s (v%d)", was.Name, earlier.Version)
				}
			}
			model.Kinds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(model.Kinds, earlier.Models[was.Model].Kinds))))
			turbines[at].Model = out.modelOf(model)
		}
		out.Farms[i].Turbines = turbines
	}
	inUse := c.InUse()
	for _, id := range earlier.InUse() {
		if earlier.Kinds[id].Count > out.Kinds[id].Count {
			out.Kinds[id] = earlier.Kinds[id]
		}
		if k := &out.Kinds[id]; !slices.Contains(inUse, id) { // Another may have taken its names.
			k.Name, k.Aliases, k.Tags, k.Former = fmt.Sprintf("%s (v%d)", k.Name, earlier.Version), nil, nil, nil
		}
	}
	return out
}

// modelOf returns the index of a model, which it adds if need be.
func (c *Catalog) modelOf(m Model) int {
	if i := slices.IndexFunc(c.Models, func(other Model) bool { return reflect.DeepEqual(other, m) }); i >= 0 {
		return i
	}
	c.Models = append(c.Models, m)
	return len(c.Models) - 1
}

// versionMarks are what With puts after a name.
var versionMarks = regexp.MustCompile(`( \(v\d+\))+$`)

// ValidateJoined is Validate for a catalogue that may have come from With. Its names need not tell sensors or models apart.
func (c *Catalog) ValidateJoined() error {
	plain := &Catalog{Kinds: slices.Clone(c.Kinds), Models: c.Models, Farms: slices.Clone(c.Farms)}
	for i := range plain.Kinds {
		plain.Kinds[i].Name = versionMarks.ReplaceAllString(plain.Kinds[i].Name, "")
	}
	for i := range plain.Farms {
		turbines := slices.Clone(plain.Farms[i].Turbines)
		for j := range turbines {
			if turbines[j].Name != "" && textFault("", versionMarks.ReplaceAllString(turbines[j].Name, "")) == "" {
				turbines[j].Name = ""
			}
		}
		plain.Farms[i].Turbines = turbines
	}
	return plain.validate(true)
}

// Unjoined returns a catalogue in which each name is one sensor's again. Of a turbine's kinds
// that have a name or tag in common it keeps the one whose samples go on longest, or else the newest.
func (c *Catalog) Unjoined(samplesEnd func(farm int, g sample.Group) sample.Time) *Catalog {
	out := &Catalog{Version: c.Version, Kinds: c.Kinds, Farms: slices.Clone(c.Farms)}
	for f, farm := range c.Farms {
		out.Farms[f].Turbines = slices.Clone(farm.Turbines)
		for i, t := range farm.Turbines {
			end := func(kind sample.KindID) sample.Time {
				return samplesEnd(farm.ID, sample.Group{Turbine: t.ID, Kind: kind})
			}
			model := c.Models[t.Model]
			model.Kinds = c.withoutNamesakes(slices.SortedFunc(slices.Values(model.Kinds), func(a, b sample.KindID) int {
				return cmp.Or(cmp.Compare(end(b), end(a)), cmp.Compare(b, a))
			}))
			out.Farms[f].Turbines[i].Model = out.modelOf(model)
		}
	}
	return out
}

// withoutNamesakes lists, rising, those of some kinds that have no name or tag of one before them.
func (c *Catalog) withoutNamesakes(kinds []sample.KindID) (kept []sample.KindID) {
	taken := map[string]bool{}
	for _, id := range kinds {
		names := slices.Concat([]string{c.Kinds[id].Name}, c.Kinds[id].Aliases, c.Kinds[id].Tags)
		if slices.ContainsFunc(names, func(name string) bool { return taken[Fold(name)] }) {
			continue
		}
		for _, name := range names {
			taken[Fold(name)] = true
		}
		kept = append(kept, id)
	}
	slices.Sort(kept)
	return kept
}
