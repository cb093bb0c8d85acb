package series

import (
	"maps"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An import may give a sensor a new id. A sample is kept under the ids of its time, and its taker could only guess that.
// So a Correction dates all of a sensor's ids as one, and a sample that moves across the import changes its ids too.

// Outlasts is how long after an import the window of an earlier alert can end.
const Outlasts = plan.After + sample.Second

// tenure is one id of a sensor, and the last time at which it had that.
type tenure struct {
	*catalog.Kind
	index   uint16
	through sample.Time
}

func (t tenure) sensor() records.SensorID { return records.SensorOf(t.ID, t.index) }

// names lists what a gateway may call it. A tag stays with its sensor when the others are numbered anew.
func (t tenure) names() (tags, numbered []string) {
	if tag := t.TagAt(int(t.index)); tag != "" {
		tags = append(tags, catalog.Fold(tag))
	}
	for _, name := range slices.Concat([]string{t.Name}, t.Aliases, t.Former) {
		if numbered = append(numbered, catalog.Fold(name+" "+strconv.Itoa(int(t.index)+1))); t.Count == 1 || t.WasOne && t.index == 0 {
			numbered = append(numbered, catalog.Fold(name))
		}
	}
	return tags, numbered
}

// lineage is a sensor's tenures, oldest first.
type lineage []tenure

func (line lineage) last() tenure { return line[len(line)-1] }

// Lineages has those of a turbine's sensors, by their last ids.
type Lineages struct {
	lines map[records.SensorID]lineage
	// families are the kinds that have had sensors in common. A void is for a whole kind, so they move together.
	families []sample.Kinds
	kinds    map[sample.KindID]*catalog.Kind
}

// LineagesOf takes the former catalogues, oldest first, and the current one.
func LineagesOf(formers []catalog.Former, cat *catalog.Catalog, farm, turbine int) Lineages {
	if len(formers) == 0 {
		return Lineages{}
	}
	all := Lineages{lines: map[records.SensorID]lineage{}, kinds: map[sample.KindID]*catalog.Kind{}}
	for _, era := range append(slices.Clip(formers), catalog.Former{Catalog: cat, Through: sample.Forever}) {
		if t := era.Farm(farm).Turbine(turbine); t != nil {
			all.add(era, t)
		}
	}
	for _, sensor := range slices.Sorted(maps.Keys(all.lines)) {
		line := all.lines[sensor]
		if ids := line.ids(); ids != sample.KindsOf(line.last().ID) {
			for id := range ids.All() {
				ids = ids.Or(all.familyOf(id))
			}
			all.families = append(slices.DeleteFunc(all.families, ids.Meets), ids)
		}
	}
	return all
}

// add takes the next catalogue. A sensor that is new in it succeeds one that is gone, if they have a name in common.
func (all *Lineages) add(era catalog.Former, t *catalog.Turbine) {
	gone := map[string]records.SensorID{}
	for _, sensor := range slices.Sorted(maps.Keys(all.lines)) {
		if was := all.lines[sensor].last(); !era.Has(t, was.ID) {
			for _, name := range slices.Concat(was.names()) {
				gone[name] = sensor
			}
		}
	}
	succeed := func(heir tenure, names []string) {
		for _, name := range names {
			if was, ok := gone[name]; ok && all.lines[was] != nil && all.lines[heir.sensor()] == nil {
				all.lines[heir.sensor()] = all.lines[was]
				delete(all.lines, was)
			}
		}
	}
	var tenures []tenure
	for _, id := range era.Models[t.Model].Kinds {
		all.kinds[id] = &era.Kinds[id]
		for i := range era.Kinds[id].Count {
			tenures = append(tenures, tenure{&era.Kinds[id], uint16(i), era.Through})
		}
	}
	for _, is := range tenures {
		tags, _ := is.names()
		succeed(is, tags)
	}
	for _, is := range tenures {
		_, numbered := is.names()
		succeed(is, numbered)
		all.lines[is.sensor()] = append(all.lines[is.sensor()], is)
	}
	for sensor, line := range all.lines {
		isBackAsAnother := func(was tenure) bool { return was.sensor() != sensor && era.Has(t, was.ID) }
		all.lines[sensor] = slices.DeleteFunc(line, isBackAsAnother)
	}
}

// Kinds returns those that have had a sensor in common with another.
func (all *Lineages) Kinds() (ids sample.Kinds) {
	for _, family := range all.families {
		ids = ids.Or(family)
	}
	return ids
}

// familyOf returns nothing for a kind whose sensors have had no other.
func (all *Lineages) familyOf(kind sample.KindID) sample.Kinds {
	if i := slices.IndexFunc(all.families, func(family sample.Kinds) bool { return family.Has(kind) }); i >= 0 {
		return all.families[i]
	}
	return ""
}

// widen adds the rest of their families to some shapes, and to the kinds that are to move.
func (all *Lineages) widen(shapes []Shape, moves sample.Kinds) ([]Shape, sample.Kinds) {
	shapes = slices.Clip(shapes)
	for _, shape := range shapes {
		family := all.familyOf(shape.Kind)
		for id := range family.All() {
			if !slices.ContainsFunc(shapes, func(s Shape) bool { return s.Kind == id }) {
				shapes = append(shapes, Shape{Kind: id, Sensors: all.kinds[id].Places(), Period: shape.Period, OnChange: all.kinds[id].OnChange})
			}
		}
		if moves.Has(shape.Kind) {
			moves = moves.Or(family)
		}
	}
	return shapes, moves
}

// idsOf returns all that a sensor has had, or none if it has since had another.
func (all *Lineages) idsOf(kind sample.KindID, index int) (ids []records.SensorID) {
	sensor := records.SensorOf(kind, uint16(index))
	if all.familyOf(kind) == "" {
		return []records.SensorID{sensor}
	}
	for _, t := range all.lines[sensor] {
		ids = append(ids, t.sensor())
	}
	return slices.Compact(ids)
}

func (line lineage) ids() (ids sample.Kinds) {
	for _, t := range line {
		ids = ids.Or(sample.KindsOf(t.ID))
	}
	return ids
}

// idsAt returns those under which a taker keeps a sample of some time.
func (line lineage) idsAt(at sample.Time) (ids sample.Kinds) {
	own := line.last()
	if i := slices.IndexFunc(line, func(t tenure) bool { return at <= t.through }); i >= 0 {
		own = line[i]
	}
	for _, t := range line {
		holdsNow := t.OnChange && t.through == sample.Forever
		if t == own || holdsNow || t.Unit == own.Unit && at-Outlasts <= t.through {
			ids = ids.Or(sample.KindsOf(t.ID))
		}
	}
	return ids
}
