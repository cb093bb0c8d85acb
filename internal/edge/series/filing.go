package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// filing says under which ids each sample is kept, of the sensors whose last kind is one.
type filing struct {
	*Lineages
	kind  sample.KindID
	under map[sampleKey]*filed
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

// withFormer takes a kind's entries, and returns them as if all of its sensors' samples had their last ids.
func (c *corrector) withFormer(kind sample.KindID, own []*log.Entry) (merged []*log.Entry, f *filing) {
	family := c.lineages.familyOf(kind)
	if family == "" {
		return own, nil
	}
	last := map[records.SensorID]uint16{}
	for i := range c.lineages.kinds[kind].Count {
		for _, id := range c.lineages.idsOf(kind, i) {
			last[id] = uint16(i)
		}
	}
	f = &filing{&c.lineages, kind, map[sampleKey]*filed{}}
	samples, halves := map[log.ID][]Reading{}, map[half]*filed{}
	for id := range family.All() {
		entries, _ := standing(c.entries, id)
		for _, e := range entries {
			for logged := range readingsOf(e, id) {
				r, isOwn := *logged, false
				if r.Sensor, isOwn = last[records.SensorOf(id, r.Sensor)]; !isOwn || !r.IsSample() {
					continue
				}
				list := samples[e.ID]
				if f.note(e, id, &r, halves) {
					list = append(list, r)
				}
				samples[e.ID] = list
			}
		}
	}
	for _, e := range c.entries {
		if list, ok := samples[e.ID]; ok {
			one := *e
			one.Kinds, one.Data = sample.KindsOf(kind), nil
			if len(list) > 0 {
				one.Data = log.AppendSection(nil, kind, AppendReadings(nil, list))
			}
			merged = append(merged, &one)
			delete(samples, e.ID)
		}
	}
	return merged, f
}

// half is a sample as it came. If only one of its kinds reports on change, it is in two entries, and the first stands for both.
type half struct {
	said
	sensor   uint16
	arrived  sample.Time
	isChange bool
}

// note takes a sample that is kept under some id, and reports whether it is new.
func (f *filing) note(e *log.Entry, id sample.KindID, r *Reading, halves map[half]*filed) (isNew bool) {
	key := sampleKeyOf(e, r)
	if f.under[key] == nil {
		own := half{key.said, r.Sensor, e.Arrived, f.kinds[id].OnChange}
		other := own
		other.isChange = !own.isChange
		if f.under[key] = halves[other]; f.under[key] == nil {
			f.under[key], isNew = &filed{at: r.Farm()}, true
			halves[own] = f.under[key]
		}
		delete(halves, other)
	}
	f.under[key].ids = f.under[key].ids.Or(sample.KindsOf(id))
	return isNew
}

func (f *filing) lineOf(r *Reading) lineage { return f.lines[records.SensorOf(f.kind, r.Sensor)] }

// idsFor returns the ids that a sample is to have at its new time. Its taker knew more, so that one's stand unless the time matters.
func (f *filing) idsFor(e *log.Entry, r *Reading) sample.Kinds {
	was := f.under[sampleKeyOf(e, r)]
	if r.Mode != Timed || r.Offset == 0 && was.at == r.Time {
		return was.ids
	}
	at := func(t sample.Time) sample.Kinds { return f.lineOf(r).idsAt(min(t, e.Arrived)) }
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
func (c *corrector) refile(s *stamped, e *log.Entry, samples []Reading, unverified bool) {
	if s.filing == nil {
		c.copyTo(copyOf{e.ID, unverified, e.Flags}, e, s.shape.Kind, samples)
		return
	}
	for id := range c.lineages.familyOf(s.shape.Kind).All() {
		var own []Reading
		for _, r := range samples {
			if line := s.filing.lineOf(&r); s.filing.idsFor(e, &r).Has(id) {
				r.Sensor = line[slices.IndexFunc(line, func(t tenure) bool { return t.ID == id })].index
				own = append(own, r)
			}
		}
		flags := e.Flags &^ log.Changes
		if c.lineages.kinds[id].OnChange {
			flags |= log.Changes
		}
		if SortBySensor(own); len(own) > 0 {
			c.copyTo(copyOf{e.ID, unverified, flags}, e, id, own)
		}
	}
}
