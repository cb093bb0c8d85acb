package field

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// longestEntry bounds an entry's span, so that reading a window doesn't mean reading a whole backlog.
	longestEntry = 30 * sample.Second
	// mostEntries is how many a part's changes make at most, and its periodic samples too. A long, sparse backlog makes longer ones.
	mostEntries = 256
	// roomForSigns is left behind an entry's samples, for its signs of life.
	roomForSigns = 256
)

// Part is one turbine's share of a Write.
type Part struct {
	name       string
	misnamed   bool // The name is one that the turbine no longer has.
	entry      *catalog.Turbine
	rows       []catalog.Kind // The current catalogue's.
	index      *index         // Of the newest catalogue that has the turbine.
	spellings  *spellings     // Its model's, in that.
	plainAfter sample.Time
	last       *spelling
	misses     int // How many more names have not followed the last as before, than have.
	gateway    uint32
	catalog    uint32 // As a series.Reading has it.
	sources    uint32 // Those of its samples, ORed.

	readings [][]series.Reading // By kind, each sensor's in the order in which they were sent.
	times    sample.Span        // Holds the source time of each sample that came with one.
	// replayed has a source time from each second of the samples that are flagged as a backlog.
	replayed []sample.Time
	replays  replays
	losses   []loss
	breaks   []series.Reading // Notices for each report-on-change kind.
	// steps has, by source, the step back that its heartbeats have shown.
	steps map[uint32]stepBack
	// Room for a section's body, and for an entry's data.
	body, data []byte

	clocks []records.Clock // The turbine's, if there are former catalogues.
	// reachesBack says that some readings may be of the time of one.
	reachesBack bool
	// isNoSign says that its periodic samples are no signs of life.
	isNoSign bool
}

// reset empties the part, and keeps its buffers.
func (p *Part) reset(entry *catalog.Turbine, rows []catalog.Kind, gateway uint32) {
	readings := slices.Grow(p.readings[:0], len(rows))[:len(rows)]
	for kind := range readings {
		readings[kind] = readings[kind][:0]
	}
	*p = Part{entry: entry, rows: rows, gateway: gateway, readings: readings, replayed: p.replayed[:0], body: p.body, data: p.data}
}

func instant(t sample.Time) sample.Span { return sample.Span{From: t - 1, To: t} }

func (p *Part) addSample(s catalog.Sensor, r Reading, onChange bool, at stamp) {
	kept := series.Reading{Time: at.time, Value: r.Value, Quality: p.rows[s.Kind].QualityOf(r.Value, r.Quality), Mode: at.mode, Status: r.Status, Session: r.Session, Guess: r.Guess}
	if onChange {
		kept.Gateway = p.gateway
	} else if r.Mode == Birth && kept.HasTime() {
		kept.Mode = series.Last
	}
	if kept.HasTime() {
		p.times = p.times.Hull(instant(r.Time))
	}
	p.add(s, kept)
	if r.Mode == Replayed {
		p.noteReplayed(kept.Time)
	}
}

// addNotice adds a notice that speaks of all that had arrived by a time, some time after its connection's birth.
func (p *Part) addNotice(s catalog.Sensor, mode series.Mode, t, sinceBirth sample.Time) {
	p.addLegsNotice(s, mode, t, sinceBirth, 0)
}

func (p *Part) addLegsNotice(s catalog.Sensor, mode series.Mode, t, sinceBirth sample.Time, leg series.Leg) {
	p.add(s, series.Reading{Time: t + 1, Value: float64(sinceBirth / sample.Millisecond), Gateway: p.gateway, Catalog: uint32(leg), Mode: mode})
}

func (p *Part) add(s catalog.Sensor, r series.Reading) {
	r.Sensor, r.Catalog, p.sources = uint16(s.Index), cmp.Or(r.Catalog, p.catalog), p.sources|r.Source
	p.readings[s.Kind] = append(p.readings[s.Kind], r)
}

// sampled returns those of some kinds that have samples.
func (p *Part) sampled(kinds []sample.KindID) sample.Kinds {
	hasNone := func(kind sample.KindID) bool {
		return !slices.ContainsFunc(p.readings[kind], func(r series.Reading) bool { return r.IsSample() })
	}
	return sample.KindsOf(slices.DeleteFunc(slices.Clone(kinds), hasNone)...)
}

// sensors ranges over each sensor's readings.
func (p *Part) sensors() iter.Seq2[records.SensorID, []series.Reading] {
	return p.sensorsOf(func(sample.KindID) bool { return true })
}

// sensorsOf does so for some kinds.
func (p *Part) sensorsOf(isWanted func(sample.KindID) bool) iter.Seq2[records.SensorID, []series.Reading] {
	return func(yield func(records.SensorID, []series.Reading) bool) {
		for kind, rest := range p.readings {
			if len(rest) == 0 || !isWanted(sample.KindID(kind)) {
				continue
			}
			series.SortBySensor(rest)
			for len(rest) > 0 {
				n := 1
				for n < len(rest) && rest[n].Sensor == rest[0].Sensor {
					n++
				}
				if !yield(records.SensorOf(sample.KindID(kind), rest[0].Sensor), rest[:n]) {
					return
				}
				rest = rest[n:]
			}
		}
	}
}

// entries packs the readings of some kinds. Times that are far apart go in separate entries, since an
// entry is read for all of its span, and a periodic one says that the gateway was alive throughout.
// It also returns the spans in which the readings have no long pause.
func (p *Part) entries(kinds []sample.KindID, flags log.Flags, arrived sample.Time) (_ []log.Entry, unbroken sample.Spans) {
	spans, unbroken := p.clusters(kinds)
	if p.isNoSign {
		unbroken = nil
	}
	if flags&log.Changes != 0 && len(spans) > 1 && p.goesBack(kinds) {
		spans = sample.Spans{spans[0].Hull(spans[len(spans)-1])}
	}
	spanOf := func(r series.Reading) int {
		return sort.Search(len(spans)-1, func(i int) bool { return r.Farm() <= spans[i].To })
	}
	entries := make([]log.Entry, len(spans))
	members := make([][]sample.KindID, len(spans))
	if len(entries) == 1 {
		entries[0].Data, members[0] = p.data[:0], make([]sample.KindID, 0, len(kinds))
	}
	for _, kind := range kinds {
		rest := p.readings[kind]
		if len(spans) > 1 {
			slices.SortStableFunc(rest, func(a, b series.Reading) int { return spanOf(a) - spanOf(b) })
		}
		for len(rest) > 0 {
			i, n := spanOf(rest[0]), len(rest)
			if i < len(spans)-1 {
				n = sort.Search(len(rest), func(j int) bool { return spanOf(rest[j]) > i })
			}
			p.body = series.AppendReadings(p.body[:0], rest[:n])
			entries[i].Data = log.AppendSection(entries[i].Data, kind, p.body)
			members[i] = append(members[i], kind)
			rest = rest[n:]
		}
	}
	if len(entries) == 1 {
		p.data = entries[0].Data
		entries[0].Data = append(make([]byte, 0, len(p.data)+min(len(p.data), roomForSigns)), p.data...)
	}
	for i := range entries {
		entries[i] = log.Entry{
			Turbine: p.entry.ID, Form: log.Field, Flags: flags, Arrived: arrived,
			Span: spans[i], Kinds: sample.KindsOf(members[i]...), Data: entries[i].Data,
		}
	}
	return entries, unbroken
}

// clusters returns the rising spans of some kinds' entries, and those in which their readings have no long pause.
func (p *Part) clusters(kinds []sample.KindID) (spans, unbroken sample.Spans) {
	first, last := sample.Forever, -sample.Forever
	for _, kind := range kinds {
		readings := p.readings[kind]
		for i := range readings {
			first, last = min(first, readings[i].Farm()), max(last, readings[i].Farm())
		}
	}
	if first > last {
		return nil, nil
	}
	all := sample.Span{From: first - 1, To: last}
	if all.Len() <= series.AliveGap {
		return sample.Spans{all}, sample.Spans{all}
	}
	var times []sample.Time
	for _, kind := range kinds {
		for i := range p.readings[kind] {
			times = append(times, p.readings[kind][i].Farm())
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	pause, longest := series.AliveGap, longestEntry
	for len(join(times, pause, sample.Forever)) > mostEntries/2 {
		pause *= 2
	}
	for len(join(times, pause, longest)) > mostEntries {
		longest *= 2
	}
	return join(times, pause, longest), join(times, series.AliveGap, sample.Forever)
}

// join returns spans that hold some rising times, each with no longer pause and length than those given.
func join(times []sample.Time, pause, longest sample.Time) sample.Spans {
	spans := sample.Spans{instant(times[0])}
	for _, t := range times {
		last := &spans[len(spans)-1]
		if t-last.To <= pause && t-last.From <= longest {
			last.To = t
		} else {
			spans = append(spans, instant(t))
		}
	}
	return spans
}
