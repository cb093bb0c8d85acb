package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// An import may give a kind a new id. A sample is kept under the ids of its time, and its taker could only guess that.
// So a Correction dates all of a kind's ids as one, and a sample that moves across the import changes its ids too.

// Outlasts is how long after an import the window of an earlier alert can end.
const Outlasts = plan.After + sample.Second

// tenure is one id of a kind, and the last time at which it had that.
type tenure struct {
	*catalog.Kind
	through sample.Time
}

// lineage is a kind's tenures, oldest first.
type lineage []tenure

// Lineages has those of a turbine's kinds that have had several ids, by the newest.
type Lineages map[sample.KindID]lineage

// LineagesOf takes the former catalogues, oldest first, and the current one.
func LineagesOf(formers []catalog.Former, cat *catalog.Catalog, farm, turbine int) Lineages {
	if len(formers) == 0 {
		return nil
	}
	all := Lineages{}
	for _, era := range append(slices.Clip(formers), catalog.Former{Catalog: cat, Through: sample.Forever}) {
		t := era.Farm(farm).Turbine(turbine)
		if t == nil {
			continue
		}
		for _, id := range era.Models[t.Model].Kinds {
			kind := &era.Kinds[id]
			for old, line := range all {
				if was := line[len(line)-1]; was.Name == kind.Name && was.OnChange == kind.OnChange && !era.Has(t, old) {
					all[id] = line
					delete(all, old)
				} else if old != id && line.ids().Has(id) { // It is back, as another kind.
					delete(all, old)
				}
			}
			all[id] = append(all[id], tenure{kind, era.Through})
		}
	}
	for id, line := range all {
		if line.ids() == sample.KindsOf(id) {
			delete(all, id)
		}
	}
	return all
}

// Former returns the ids that others have replaced.
func (all Lineages) Former() (ids sample.Kinds) {
	for id, line := range all {
		ids = ids.Or(line.ids().Minus(sample.KindsOf(id)))
	}
	return ids
}

// newest leaves out the shapes of former ids, and gives their sensors to those that replaced them.
func (all Lineages) newest(shapes []Shape) (list []Shape) {
	former := all.Former()
	for _, shape := range shapes {
		for _, t := range all[shape.Kind] {
			shape.Sensors = max(shape.Sensors, t.Count)
		}
		if !former.Has(shape.Kind) {
			list = append(list, shape)
		}
	}
	return list
}

// idsOf returns all that a kind has had.
func (all Lineages) idsOf(kind sample.KindID) sample.Kinds {
	return all[kind].ids().Or(sample.KindsOf(kind))
}

func (line lineage) ids() (ids sample.Kinds) {
	for _, t := range line {
		ids = ids.Or(sample.KindsOf(t.ID))
	}
	return ids
}

// idsAt returns those under which a taker keeps a sample of some time.
func (line lineage) idsAt(at sample.Time) (ids sample.Kinds) {
	own := line[len(line)-1]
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

// filing says under which ids of a lineage each sample is kept.
type filing struct {
	lineage
	under map[sampleKey]filed
}

type sampleKey struct {
	entry  log.ID
	sensor uint16
	said
}

func sampleKeyOf(e *log.Entry, r *Reading) sampleKey {
	return sampleKey{e.ID, r.Sensor, said{r.Time, r.says()}}
}

type filed struct {
	ids sample.Kinds
	at  sample.Time
}

// withFormer takes a kind's entries, and returns them as if all of its lineage's samples had its id.
func (c *corrector) withFormer(shape Shape, own []*log.Entry) (merged []*log.Entry, f *filing) {
	line := c.lineages[shape.Kind]
	if line == nil {
		return own, nil
	}
	f = &filing{line, map[sampleKey]filed{}}
	samples := map[log.ID][]Reading{}
	take := func(id sample.KindID, entries []*log.Entry) {
		for _, e := range entries {
			for r := range readingsOf(e, id) {
				key := sampleKeyOf(e, r)
				ids := f.under[key].ids.Or(sample.KindsOf(id))
				if f.under[key] = (filed{ids, r.Farm()}); r.IsSample() && ids == sample.KindsOf(id) {
					samples[e.ID] = append(samples[e.ID], *r)
				}
			}
		}
	}
	for id := range line.ids().Minus(sample.KindsOf(shape.Kind)).All() {
		take(id, c.read(Shape{Kind: id}).entries)
	}
	take(shape.Kind, own)
	for _, e := range c.entries {
		if list := samples[e.ID]; list != nil {
			one := *e
			one.Kinds, one.Data = sample.KindsOf(shape.Kind), log.AppendSection(nil, shape.Kind, AppendReadings(nil, list))
			merged, samples[e.ID] = append(merged, &one), nil
		}
	}
	return merged, f
}

// idsFor returns the ids that a sample is to have at its new time. Its taker knew more, so that one's stand unless the time matters.
func (f *filing) idsFor(e *log.Entry, r *Reading) sample.Kinds {
	was := f.under[sampleKeyOf(e, r)]
	lacksSensor := func(t tenure) bool { return int(r.Sensor) >= t.Count }
	if r.Mode != Timed || r.Offset == 0 && was.at == r.Time || slices.ContainsFunc(f.lineage, lacksSensor) {
		return was.ids
	}
	at := func(t sample.Time) sample.Kinds { return f.idsAt(min(t, e.Arrived)) }
	if ids := at(r.Farm()); ids != at(r.Time) || ids != at(was.at) {
		return ids
	}
	return was.ids
}

// changes reports whether some of an entry's samples are to have other ids. With no filing, none is.
func (f *filing) changes(e *log.Entry, samples []Reading) bool {
	return f != nil && slices.ContainsFunc(samples, func(r Reading) bool { return f.idsFor(e, &r) != f.under[sampleKeyOf(e, &r)].ids })
}

// refile notes the copies of an entry's samples, under each id that they are to have.
func (c *corrector) refile(s *stamped, which copyOf, e *log.Entry, samples []Reading) {
	for id := range c.lineages.idsOf(s.shape.Kind).All() {
		own := samples
		if s.filing != nil {
			own = slices.DeleteFunc(slices.Clone(samples), func(r Reading) bool { return !s.filing.idsFor(e, &r).Has(id) })
		}
		if len(own) > 0 {
			c.copyTo(which, e, id, own)
		}
	}
}
