package field

import (
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// afterLoss, in the Incarnation of a point that has no number yet, asks for a gap before it.
const afterLoss = 1

// gapRoom is the least time after a sample at which the next leaves room to declare a gap between them.
const gapRoom sample.Time = 2

// sequencer numbers and seals one turbine's samples. It does no I/O and reads no clock.
type sequencer struct {
	lateness    sample.Time
	incarnation uint32
	kinds       [][]sensor // By id. Nil for a kind that is not the source's.

	sealed, high sample.Time // The end of the last batch, and the latest sample's time.
	// After notes were lost, unsure is how far their samples may have reached, until the
	// source has carried on. Pending samples up to inherited are from before the loss.
	unsure, inherited sample.Time
	// forgot is when last values were last lost with the notes, or zero.
	forgot sample.Time

	pending   int
	clock     sourceClock
	watermark watermark
	memory    memory
	standing  standing

	packer               column.Packer
	columns              [][]sample.Point
	runs, last, unsealed []byte
}

type sensor struct {
	step     sample.Time // Zero for a report-on-change sensor.
	pending  []sample.Point
	unnoted  sample.Time  // The earliest pending time that no note holds, or zero.
	last     sample.Point // The last that was sealed or restated.
	grid     sample.Time  // Where last would have been without jitter.
	doubted  bool
	outdated bool // It is doubted because its last value is from notes that may not be the latest.
	ahead    bool // Its latest reading was from the future.
	reported sample.Time

	// The sensor's next sample should come after promised.
	latest, promised sample.Time
	heard            sample.Time // On the watermark's clock. Zero for never.

	room    []sample.Point // Where pending lives when it is short, next to the neighbours'.
	vouched sample.Time    // The source time of the last sample that an earlier home sealed.
	shown   *shown         // Nil for a periodic sensor.
}

// setKinds follows the catalogue, and keeps what it knows of sensors that are still in it.
func (q *sequencer) setKinds(kinds []catalog.Kind) {
	old := q.kinds
	q.kinds, q.pending = nil, 0
	rowsOf := func(k catalog.Kind) int { return int(min(k.Hz/6, 32)) + 1 }
	var count, points int
	for _, k := range kinds {
		count, points = count+k.Count, points+rowsOf(k)*k.Count
	}
	// They all lie together, in the order of every pass over them, so that the CPU reads ahead.
	all, room := make([]sensor, count), make([]sample.Point, points)
	for _, k := range kinds {
		sensors, rows := all[:k.Count], rowsOf(k)
		all = all[k.Count:]
		if int(k.ID) < len(old) {
			copy(sensors, old[k.ID])
		}
		for i := range sensors {
			sensors[i].room, room = room[:0:rows], room[rows:]
			if sensors[i].step = 0; !k.OnChange && k.Hz > 0 {
				sensors[i].step = sample.Time(math.Round(float64(sample.Second) / k.Hz))
			}
			q.pending += len(sensors[i].pending)
		}
		q.kinds = append(append(q.kinds, make([][]sensor, int(k.ID)-len(q.kinds))...), sensors)
	}
	q.findHeld()
}

func (q *sequencer) sensor(kind sample.KindID, index int) *sensor {
	if int(kind) >= len(q.kinds) || index >= len(q.kinds[kind]) {
		return nil
	}
	return &q.kinds[kind][index]
}

func (q *sequencer) sensors(yield func(*sensor) bool) {
	for _, sensors := range q.kinds {
		for i := range sensors {
			if !yield(&sensors[i]) {
				return
			}
		}
	}
}

// skipsAhead reports whether a message leaves out samples. Either the source has lost those, or it
// has given them to another home.
func (q *sequencer) skipsAhead(m *message) bool {
	for i := range m.readings {
		r := &m.readings[i]
		if s := q.sensor(r.Kind, int(r.Sensor)); s != nil && s.step > 0 && s.latest != 0 {
			return r.Time+q.clock.offset-s.latest > s.step+s.step/2
		}
	}
	return false
}

// gain returns how far a message goes beyond the latest sample, during a detour.
func (q *sequencer) gain(m *message) (ahead sample.Time) {
	for i := 0; q.watermark.detour && i < len(m.readings); i++ {
		ahead = max(ahead, m.readings[i].Time+q.clock.offset-q.high)
	}
	return ahead
}

// take accepts a message. It returns a verdict for each reading, or nil if all were kept.
func (q *sequencer) take(m *message, now sample.Time) []verdict {
	if m.forgot = q.forgot; len(m.readings) == 0 {
		return nil
	}
	before, high := q.watermark, q.high
	q.watermark.hear(now, q.gain(m), q.lateness)
	q.followClock(m)
	var verdicts []verdict
	replayedFrom := sample.Forever
	for i := range m.readings {
		r := &m.readings[i]
		v := q.place(r, m.arrived)
		if v == kept && r.Mode == Replayed {
			replayedFrom = min(replayedFrom, r.Time+q.clock.offset)
		}
		if v != kept {
			if verdicts == nil {
				verdicts = make([]verdict, len(m.readings))
			}
			verdicts[i] = v
		}
	}
	q.watermark.excuse(&before, verdicts != nil && !slices.ContainsFunc(verdicts, func(v verdict) bool { return v != resent }))
	q.watermark.mark(q.high, replayedFrom)
	if q.high > high {
		q.watermark.moved = now
	}
	return verdicts
}

func (q *sequencer) place(r *Reading, arrived sample.Time) verdict {
	s := q.sensor(r.Kind, int(r.Sensor))
	if s == nil {
		return notInCatalogue
	}
	if r.Mode == Doubt {
		s.doubted = s.doubted || s.step == 0 && s.reported <= r.Time
		return kept
	}
	p := sample.Point{Time: r.Time + q.clock.offset, Offset: q.clock.offset, Value: r.Value, Quality: r.Quality}
	newest := s.newest()
	future := p.Time > arrived+batchproto.MaxAhead
	if !future {
		s.expect(p.Time, q.watermark.active)
	}
	at := len(s.pending)
	if floor := max(q.sealed, newest.Time); future || p.Time <= floor {
		source := newest.Time - newest.Offset
		switch {
		case r.Time == source && s.step == 0 && math.Float64bits(r.Value) == math.Float64bits(newest.Value):
			s.doubted, s.reported = false, arrived // It still holds, so nothing was lost.
			return resent
		case q.hasHad(s, r):
			return resent
		case future:
			return tooEarly
		case s.step == 0 && r.Time > source:
			// To refuse a change would leave the old value standing. Its source time is kept.
			p.Time, p.Offset = floor+gapRoom, floor+gapRoom-r.Time
		default:
			at = sort.Search(at, func(i int) bool { return s.pending[i].Time >= p.Time })
			switch {
			case p.Time <= max(q.sealed, s.last.Time):
				return tooLate
			case s.pending[at].Time != p.Time:
			case math.Float64bits(s.pending[at].Value) == math.Float64bits(p.Value):
				return resent
			default:
				return tooLate
			}
		}
	}
	if s.doubted {
		p.Incarnation, s.doubted = afterLoss, false
	}
	s.reported = arrived
	q.insert(s, at, p)
	q.memory.add(r)
	return kept
}

func (q *sequencer) insert(s *sensor, at int, p sample.Point) {
	if s.pending = append(s.pending, p); at < len(s.pending)-1 {
		copy(s.pending[at+1:], s.pending[at:])
		s.pending[at] = p
	}
	if s.unnoted == 0 || p.Time < s.unnoted {
		s.unnoted = p.Time
	}
	q.pending, q.high = q.pending+1, max(q.high, p.Time)
}

// expect notes that the sensor has reported a time. Its next sample comes at least half
// a step later, which leaves room for jitter and for a rate above the declared one.
func (s *sensor) expect(t, active sample.Time) {
	if s.heard = active; t > s.latest {
		s.latest, s.promised = t, t+min(s.step, t-s.latest)/2
	}
}

// number gives a point the sensor's next sequence number. It skips one for each sample
// that the declared rate says is missing.
func (s *sensor) number(p *sample.Point, incarnation uint32) {
	steps := sample.Time(1)
	switch {
	case s.last.Time == 0:
		s.grid = p.Time
	case s.step > 0:
		if change := p.Offset - s.last.Offset; change > 0 && p.Time-change > s.last.Time {
			s.grid += change // Farm time has jumped, but the source's own went on.
		}
		if past := p.Time - s.grid + s.step/2; past >= 2*s.step {
			steps = past / s.step
		}
		// Following slowly, the grid tracks the source's rate but not one sample's jitter.
		s.grid += steps * s.step
		s.grid = min(s.grid+(p.Time-s.grid)/4, p.Time+s.step/2)
	case p.Incarnation == afterLoss:
		steps = 2
	}
	p.Seq, p.Incarnation = s.last.Seq+uint64(steps), incarnation
	s.last = *p
}
