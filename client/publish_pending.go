package client

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

const (
	maxPending = 64 << 20
	pointSize  = 40
)

// pendingSamples numbers samples and holds them, in source time, until a flush.
type pendingSamples struct {
	incarnation uint32
	kinds       []*pendingKind
	catalogue   int    // The version that they were last held against.
	runs        []byte // Encoded. Each sensor's are older than its loose points.
	size        int

	packer        column.Packer
	values, spare []byte
}

type pendingKind struct {
	id          sample.KindID
	was         catalog.Kind // As the program was told.
	onChange    bool
	incarnation uint32
	// hasOtherUnit says that an import has changed the unit that the program was told.
	hasOtherUnit bool
	hasTwins     bool
	sensors      []pendingSensor
	points       [][]sample.Point // Loose samples, by sensor.
	loose        bool
}

type pendingSensor struct {
	next   uint64
	latest sample.Point // The last that was added, in source time.
	// dated is the time that latest was given. A step of the clock takes that out of latest, and not out of this.
	dated sample.Time
	held  sample.Point // The last sample sent or restated, of a report-on-change sensor.
	// knownFrom is the number after the last change that was lost. No sample from before it is restated.
	knownFrom uint64
	// unheard says that its source has been silent since its last report.
	unheard bool
	twins   *twins // Nil if it has had one id.
}

// lose skips the numbers of some samples.
func (s *pendingSensor) lose(n uint64) {
	s.next += n
	if n > 0 {
		s.knownFrom = s.next
	}
}

// refuse skips the numbers of some samples, up to a last one. If that is old or a repeat, the latest value still holds.
// A repeat is no new sample, so it has no number.
func (s *pendingSensor) refuse(last sample.Point, n uint64) {
	repeats := last.Time == s.dated && last.Value == s.latest.Value && last.Quality == s.latest.Quality
	switch {
	case repeats:
		s.next, s.unheard = s.next+n-1, false
	case last.Time < s.latest.Time:
		s.next += n
	default:
		s.lose(n)
	}
}

func (p *pendingSamples) kind(k *catalog.Kind, known *knownSensors) *pendingKind {
	i := slices.IndexFunc(p.kinds, func(have *pendingKind) bool { return have.id == k.ID })
	if i < 0 {
		added := &pendingKind{id: k.ID, incarnation: p.incarnation}
		if slices.ContainsFunc(p.kinds, func(old *pendingKind) bool { return !known.has(old.id) }) {
			added.incarnation ^= uint32(len(p.kinds)) // The farm may have the numbers of a former id under this one.
		}
		i, p.kinds = len(p.kinds), append(p.kinds, added)
	}
	have := p.kinds[i]
	have.onChange, have.was = k.OnChange, *k
	if more := k.Count - len(have.sensors); more > 0 {
		have.sensors, have.points = append(have.sensors, make([]pendingSensor, more)...), append(have.points, make([][]sample.Point, more)...)
		if p.findTwins(have, known); more == k.Count {
			have.takeIncarnation()
		}
	}
	return have
}

// follow takes in a catalogue in which kinds have come to report on change, or ceased to. That gives them new ids,
// and changes nothing that the program sends. It is for just after a flush up to some source time.
func (p *pendingSamples) follow(known *knownSensors, flushed, offset sample.Time) {
	if p.catalogue == known.version {
		return
	}
	p.catalogue = known.version
	for _, k := range p.kinds {
		if k.hasOtherUnit = false; known.has(k.id) {
			k.was = known.kinds[k.id] // Its unit is the same, and its names may not be.
			continue
		}
		heirs := known.heirs(&k.was)
		k.hasOtherUnit = slices.ContainsFunc(heirs, func(now catalog.Kind) bool { return now.Unit != k.was.Unit })
		i := slices.IndexFunc(heirs, func(now catalog.Kind) bool {
			return now.Unit == k.was.Unit && now.Count >= k.was.Count && slices.Equal(now.Tags, k.was.Tags)
		})
		if i < 0 || heirs[i].OnChange == k.onChange {
			continue
		}
		k.id, k.onChange = heirs[i].ID, heirs[i].OnChange
		for i := range k.sensors {
			s := &k.sensors[i]
			s.held = sample.Point{}
			if s.latest.Time != 0 && s.latest.Time <= flushed {
				s.held = s.latest
				s.held.Time, s.held.Offset = s.latest.Time+offset, offset
			}
		}
	}
}

// heirs returns the kinds that are now found by a name or tag that found one before.
func (known *knownSensors) heirs(was *catalog.Kind) (heirs []catalog.Kind) {
	names := func(k *catalog.Kind) []string { return slices.Concat([]string{k.Name}, k.Former, k.Aliases, k.Tags) }
	wasCalled := map[string]bool{}
	for _, name := range names(was) {
		wasCalled[name] = name != ""
	}
	for i := range known.kinds {
		if now := &known.kinds[i]; now.Count > 0 && slices.ContainsFunc(names(now), func(name string) bool { return wasCalled[name] }) {
			heirs = append(heirs, *now)
		}
	}
	return heirs
}

func (known *knownSensors) has(id sample.KindID) bool {
	return int(id) < len(known.kinds) && known.kinds[id].Count > 0
}

func (k *pendingKind) latest(first, count int) (t sample.Time) {
	for i := range count {
		t = max(t, k.sensors[first+i].latest.Time)
	}
	return t
}

// hasSkipped reports whether a sensor has lost samples just before its latest one, or since.
func (p *pendingSamples) hasSkipped() bool {
	return slices.ContainsFunc(p.kinds, func(k *pendingKind) bool {
		return !k.onChange && slices.ContainsFunc(k.sensors, func(s pendingSensor) bool { return s.knownFrom != 0 && s.knownFrom >= s.latest.Seq })
	})
}

func (p *pendingSamples) noteSilence() {
	for _, k := range p.kinds {
		for i := range k.sensors {
			k.sensors[i].unheard = k.onChange
		}
	}
}

func (p *pendingSamples) forgetTimes() {
	for _, k := range p.kinds {
		for i := range k.sensors {
			k.sensors[i].latest.Time = 0
		}
	}
}

func (p *pendingSamples) addPoint(k *pendingKind, sensor int, at sample.Time, value float64, quality sample.Quality) {
	s := &k.sensors[sensor]
	s.latest = sample.Point{Time: at, Seq: s.next, Value: value, Incarnation: k.incarnation, Quality: quality}
	s.dated = at
	k.points[sensor] = append(k.points[sensor], s.latest)
	s.next, k.loose = s.next+1, true
	p.size += pointSize
}

func (p *pendingSamples) addTable(k *pendingKind, r *sample.Run, values []float32) {
	sensors := k.sensors[r.First : r.First+r.Sensors]
	r.Kind, r.Incarnation, r.Seq = k.id, k.incarnation, sensors[0].next
	if k.loose || slices.ContainsFunc(sensors, func(s pendingSensor) bool { return s.next != r.Seq }) {
		for i, v := range values {
			p.addPoint(k, r.First+i%r.Sensors, r.Time(i/r.Sensors), float64(v), 0)
		}
		return
	}
	p.values = slices.Grow(p.values[:0], 4*len(values))[:4*len(values)]
	for i, v := range values {
		binary.LittleEndian.PutUint32(p.values[4*i:], math.Float32bits(v))
	}
	r.Values = p.values
	p.runs = r.Append(p.runs)
	p.size += sample.HeaderSize + len(r.Values)
	next, end := r.Seq+uint64(r.Count), r.End()
	for i, v := range values[len(values)-r.Sensors:] {
		sensors[i].next, sensors[i].latest = next, sample.Point{Time: end, Seq: next - 1, Value: float64(v), Incarnation: k.incarnation}
		sensors[i].dated = end
	}
}

// earliest packs the loose points, and returns the time of the first sample.
func (p *pendingSamples) earliest() sample.Time {
	for _, k := range p.kinds {
		if k.loose {
			p.runs = p.packer.Append(p.runs, k.id, k.points)
			k.clear()
		}
	}
	t := sample.Forever
	for r := range sample.Runs(p.runs) {
		t = min(t, r.Start)
	}
	return t
}

func (k *pendingKind) clear() {
	for i := range k.points {
		k.points[i] = k.points[i][:0]
	}
	k.loose = false
}

// take removes the packed samples up to a source time, and returns them in farm time,
// for a batch that ends at end.
func (p *pendingSamples) take(through, offset, end sample.Time) []byte {
	out, later := make([]byte, 0, len(p.runs)), p.spare[:0]
	for r := range sample.Runs(p.runs) {
		n := r.RowsThrough(through)
		if rest := r.Rows(n, r.Count); rest.Count > 0 {
			later = rest.Append(later)
		}
		if due := r.Rows(0, n); n > 0 {
			shiftRun(&due, offset)
			out = due.Append(out)
		}
	}
	p.runs, p.spare, p.size = later, p.runs, len(later)
	for _, k := range p.kinds {
		if k.onChange {
			out = p.restate(out, k, end)
		}
	}
	return out
}

// restate adds to a batch the report-on-change sensors that have been quiet for a while.
func (p *pendingSamples) restate(batch []byte, k *pendingKind, end sample.Time) []byte {
	for r := range sample.Runs(batch) {
		if last := r.Rows(r.Count-1, r.Count); r.Kind == k.id {
			for sensor := r.First; sensor < r.First+r.Sensors; sensor++ {
				k.sensors[sensor].held = last.AppendPoints(k.points[sensor][:0], sensor)[0]
				k.sensors[sensor].unheard = false
			}
		}
	}
	for i := range k.sensors {
		s := &k.sensors[i]
		known := s.held.Time != 0 && s.held.Seq >= s.knownFrom && !s.unheard && k.speaksFor(s)
		if known && end-s.held.Time >= column.RestateEvery {
			s.held = column.Restate(s.held, end)
			k.points[i] = append(k.points[i], s.held)
		}
	}
	defer k.clear()
	return p.packer.Append(batch, k.id, k.points)
}
