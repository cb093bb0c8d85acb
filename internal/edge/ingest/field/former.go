package field

import (
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A name means what the catalogue of its sample's time says, since that is what the rules and snapshots of that time read.
// If an import has only given the sensor a new id, the sample is kept under both: the new tasks look back,
// and the old alerts' windows reach forward.

// era is a catalogue, and the last time at which it is in force.
type era struct {
	cat     *catalog.Catalog
	through sample.Time
	index   func() *index // Most former ones never need theirs.
}

// erasOf lists the former catalogues, oldest first, and then the current one.
func (in *Inputs) erasOf(current *index) (eras []era) {
	var formers []catalog.Former
	if in.Former != nil {
		formers = in.Former()
	}
	for _, f := range formers {
		if f.Version < current.cat.Version {
			eras = append(eras, era{f.Catalog, f.Through, sync.OnceValue(func() *index { return newIndex(f.Catalog) })})
		}
	}
	return append(eras, era{current.cat, sample.Forever, func() *index { return current }})
}

// lastWith returns the newest catalogue that has a turbine, and the turbine, or nils.
func (w *Write) lastWith(id int) (*index, *catalog.Turbine) {
	for _, e := range slices.Backward(w.index.eras) {
		if t := e.cat.Farm(w.in.Farm).Turbine(id); t != nil {
			return e.index(), t
		}
	}
	return nil, nil
}

// meaning is what one catalogue makes of a name.
type meaning struct {
	*era
	turbine *catalog.Turbine
	sensor  catalog.Sensor
	time    sample.Time // The reading's, by the farm's clock.
}

// sensorsFor appends the sensors under which a reading is kept. The first is the one that it is of.
func (w *Write) sensorsFor(dst []catalog.Sensor, p *Part, name []byte, r Reading) []catalog.Sensor {
	eras, isNotice := w.index.eras, r.Mode == Doubt || r.Mode == Lost
	if r.Time == NoTime {
		r.Time = w.untimed
	}
	if n := len(eras); n == 1 || len(p.clocks) == 0 && min(r.Time, w.Arrived) > eras[n-2].through+series.Outlasts {
		if s, known := p.index.find(p, name); known && p.index == w.index {
			return append(dst, s)
		}
		return dst
	}

	p.reachesBack = true
	meanings := w.meanings(p, name, r.Time, isNotice)
	own := slices.IndexFunc(meanings, func(m meaning) bool { return m.time <= m.through })
	if own < 0 {
		return dst
	}
	if now := meanings[len(meanings)-1]; now.through == sample.Forever {
		// A value that is polled has the time of its last change, so it can't be told from a backlog's.
		mayBePolled := now.cat.Kinds[now.sensor.Kind].OnChange && !now.replaces(meanings[own])
		if isNotice || r.Mode == Birth || mayBePolled {
			own = len(meanings) - 1 // It speaks of now, however old its time.
		}
	}
	dst = append(dst, meanings[own].sensor)
	for _, m := range meanings {
		was, is := &meanings[own].cat.Kinds[meanings[own].sensor.Kind], &m.cat.Kinds[m.sensor.Kind]
		// A gateway that polls a value sends it with the time of its last change.
		holdsNow := is.OnChange && m.through == sample.Forever
		if m.replaces(meanings[own]) && (was.Unit == is.Unit || holdsNow || isNotice) && !slices.Contains(dst, m.sensor) {
			dst = append(dst, m.sensor)
		}
	}
	return dst
}

// meanings lists, oldest first, what a name is in each catalogue that has a use for a reading at some time.
func (w *Write) meanings(p *Part, name []byte, t sample.Time, isFarmTime bool) (list []meaning) {
	for i := range w.index.eras {
		m := meaning{era: &w.index.eras[i], time: t}
		m.turbine = m.cat.Farm(w.in.Farm).Turbine(p.entry.ID)
		if m.turbine == nil {
			continue
		}
		var isKnown bool
		if m.sensor, isKnown = m.index().search(m.turbine, name).meaning(); !isKnown {
			continue
		}
		if !isFarmTime {
			m.time += offsetAt(p.clocks, idOf(m.sensor), t)
		}
		m.time = min(m.time, w.Arrived)
		if m.time-series.Outlasts <= m.through {
			list = append(list, m)
		}
	}
	return list
}

// replaces reports whether the turbine had one sensor in place of the other. If it had both, the name has gone to another sensor.
func (m meaning) replaces(other meaning) bool {
	return !m.cat.Has(m.turbine, other.sensor.Kind) && !other.cat.Has(other.turbine, m.sensor.Kind)
}

// goneKinds returns the kinds that a part's turbine no longer has, each with the last time at which it had.
func (w *Write) goneKinds(p *Part) (gone map[sample.KindID]sample.Time) {
	if !p.reachesBack {
		return nil
	}
	for _, e := range w.index.eras[:len(w.index.eras)-1] {
		t := e.cat.Farm(w.in.Farm).Turbine(p.entry.ID)
		if t == nil {
			continue
		}
		for _, kind := range e.cat.Models[t.Model].Kinds {
			if p.index.cat.Has(p.entry, kind) {
				continue
			}
			if gone == nil {
				gone = map[sample.KindID]sample.Time{}
			}
			gone[kind] = e.through
		}
	}
	return gone
}

// signsForGone returns what a periodic entry says of report-on-change kinds that are gone: that their gateway was alive, while they were kept.
func signsForGone(e *log.Entry, gateway uint32, cat *catalog.Catalog, gone map[sample.KindID]sample.Time) (signs []log.Entry) {
	for _, kind := range slices.Sorted(maps.Keys(gone)) {
		span := e.Span.Clip(sample.Span{To: gone[kind] + series.Outlasts})
		if !cat.Kinds[kind].OnChange || span.Empty() {
			continue
		}
		alive := series.AppendReadings(nil, []series.Reading{{Time: span.To, Gateway: gateway, Mode: series.Alive}})
		signs = append(signs, log.Entry{
			Turbine: e.Turbine, Form: log.Field, Arrived: e.Arrived, Span: span, Kinds: sample.KindsOf(kind), Data: log.AppendSection(nil, kind, alive),
		})
	}
	return signs
}
