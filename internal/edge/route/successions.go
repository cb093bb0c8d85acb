package route

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Successions returns the imports that have given a turbine a kind, newest first.
func (t *Table) Successions(g sample.Group) []series.Succession {
	if len(t.Imports) == 0 {
		return nil
	}
	return t.successions()[g]
}

// SensorAt returns the id under which a sensor's samples of some time are read.
func (t *Table) SensorAt(sensor plan.Key, at sample.Time) plan.Key {
	for _, s := range t.Successions(sample.Group{Turbine: sensor.Turbine, Kind: sensor.Kind}) {
		if !s.Span.Has(at) {
			continue
		}
		for _, from := range s.From {
			for i, heir := range from.Heirs {
				if heir.Index+1 == sensor.Sensor {
					return t.SensorAt(plan.Key{Turbine: sensor.Turbine, Kind: from.Shape.Kind, Sensor: i + 1}, at)
				}
			}
		}
	}
	return sensor
}

func (t *Table) findSuccessions() map[sample.Group][]series.Succession {
	all, fitted, lost := map[sample.Group][]series.Succession{}, map[int]sample.Kinds{}, map[sample.Group]sample.Time{}
	matched := map[[2]sample.Kinds]map[sample.KindID][]series.Forerunner{} // Most turbines change alike, and matching names is slow.
	if farm := t.Catalog.Farm(t.Farm); farm != nil {
		for _, turbine := range farm.Turbines {
			fitted[turbine.ID] = sample.KindsOf(t.Catalog.Models[turbine.Model].Kinds...)
		}
	}
	for _, imported := range slices.Backward(t.Imports) {
		for turbine, before := range imported.Turbines {
			gone, added := before.Kinds.Minus(fitted[turbine]), fitted[turbine].Minus(before.Kinds)
			change := [2]sample.Kinds{gone, added}
			if matched[change] == nil && gone != "" {
				matched[change] = t.forerunners(series.HeirsOf(t.Catalog, t.known(gone), t.known(added)))
			}
			for kind := range added.All() {
				g, from := sample.Group{Turbine: turbine, Kind: kind}, slices.Clone(matched[change][kind])
				for i := range from {
					from[i].Shape = t.Shape(sample.Group{Turbine: turbine, Kind: from[i].Shape.Kind})
				}
				all[g] = append(all[g], series.Succession{Kind: kind, Span: sample.Span{To: imported.At}, Until: cmp.Or(lost[g], sample.Forever), From: from})
			}
			for kind := range gone.All() {
				g := sample.Group{Turbine: turbine, Kind: kind}
				if lost[g] = imported.At; all[g] != nil {
					all[g][len(all[g])-1].Span.From = imported.At
				}
			}
			fitted[turbine] = before.Kinds
		}
	}
	return all
}

// known lists those of some kinds that the catalogue has. Headquarters may have gone back to an earlier one.
func (t *Table) known(kinds sample.Kinds) []sample.KindID {
	return slices.DeleteFunc(slices.Collect(kinds.All()), func(id sample.KindID) bool { return int(id) >= len(t.Catalog.Kinds) })
}

// forerunners takes the heirs of the kinds that a turbine has lost. It returns, by new kind, those whose values mean the same.
func (t *Table) forerunners(heirs map[sample.KindID]series.Heirs) map[sample.KindID][]series.Forerunner {
	from := map[sample.KindID][]series.Forerunner{}
	for _, gone := range slices.Sorted(maps.Keys(heirs)) {
		shape, shares := t.Shape(sample.Group{Kind: gone}), map[sample.KindID]series.Heirs{}
		for i, heir := range heirs[gone] {
			if shape.OnChange != t.Catalog.Kinds[heir.Kind].OnChange {
				continue
			}
			if shares[heir.Kind] == nil {
				shares[heir.Kind] = series.Heirs{}
				from[heir.Kind] = append(from[heir.Kind], series.Forerunner{Shape: shape, Heirs: shares[heir.Kind]})
			}
			shares[heir.Kind][i] = heir
			if last := &from[heir.Kind][len(from[heir.Kind])-1]; t.Catalog.Kinds[gone].IsReadAs(i, &t.Catalog.Kinds[heir.Kind], heir.Index) {
				last.ReadAlike = append(last.ReadAlike, i)
			}
		}
	}
	return from
}

// Heirs returns the sensors that took the place of a group's at an import.
func (t *Table) Heirs(g sample.Group, at sample.Time) series.Heirs {
	heirs := series.Heirs{}
	for _, lane := range t.Lanes[g.Turbine] {
		for kind := range lane.Kinds.All() {
			for _, s := range t.Successions(sample.Group{Turbine: g.Turbine, Kind: kind}) {
				for _, from := range s.From {
					if from.Shape.Kind == g.Kind && s.Span.To == at {
						maps.Copy(heirs, from.Heirs)
					}
				}
			}
		}
	}
	return heirs
}

// Forebears returns a group's kind, and those that have left sensors to it, by however many imports.
func (t *Table) Forebears(g sample.Group) sample.Kinds {
	kinds := sample.KindsOf(g.Kind)
	for next := []sample.KindID{g.Kind}; len(next) > 0; next = next[1:] {
		for _, s := range t.Successions(sample.Group{Turbine: g.Turbine, Kind: next[0]}) {
			earlier := s.Kinds().Minus(kinds)
			kinds, next = kinds.Or(earlier), slices.AppendSeq(next, earlier.All())
		}
	}
	return kinds
}
