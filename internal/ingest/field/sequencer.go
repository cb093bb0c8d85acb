package field

import (
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/ingest/column"
	"github.com/windsnap/windsnap/internal/ingest/protocol"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// rememberFor is how long a sample can be told from a different one with the same time.
	rememberFor = 16 * sample.Second
	// afterLoss, in the Incarnation of a point that has no number yet, asks for a gap before it.
	afterLoss = 1
)

// sequencer numbers and seals one turbine's samples. It does no I/O and reads no clock.
type sequencer struct {
	lateness    sample.Time
	incarnation uint32
	kinds       [][]sensor // By id. Nil for a kind that is not the source's.

	sealed, high sample.Time // The end of the last batch, and the latest sample's time.
	pending      int
	clock        sourceClock
	watermark    watermark

	packer  column.Packer
	columns [][]sample.Point
	runs    []byte
}

type sensor struct {
	step     sample.Time // Zero for a report-on-change sensor.
	pending  []sample.Point
	unnoted  sample.Time  // The earliest pending time that no note holds, or zero.
	last     sample.Point // The last that was sealed or restated.
	grid     sample.Time  // Where last would have been without jitter.
	doubted  bool
	ahead    bool // Its latest reading was from the future.
	reported sample.Time

	// The sensor's next sample should come after promised.
	latest, promised sample.Time
	heard            sample.Time // On the watermark's clock. Zero for never.

	recent  []uint32 // A ring of the fingerprints of its samples.
	oldest  int
	vouched sample.Time // The source time of the last sample that an earlier home sealed.
}

// setKinds follows the catalogue, and keeps what it knows of sensors that are still in it.
func (q *sequencer) setKinds(kinds []catalog.Kind) {
	old := q.kinds
	q.kinds, q.pending = nil, 0
	for _, k := range kinds {
		sensors := make([]sensor, k.Count)
		if int(k.ID) < len(old) {
			copy(sensors, old[k.ID])
		}
		for i := range sensors {
			if sensors[i].step = 0; !k.OnChange && k.Hz > 0 {
				sensors[i].step = sample.Time(math.Round(float64(sample.Second) / k.Hz))
			}
			q.pending += len(sensors[i].pending)
		}
		q.kinds = append(append(q.kinds, make([][]sensor, int(k.ID)-len(q.kinds))...), sensors)
	}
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

// take accepts a message. It returns a verdict for each reading, or nil if all were kept.
func (q *sequencer) take(m *message, now sample.Time) []verdict {
	q.watermark.hear(now, q.lateness)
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
	q.watermark.mark(q.high, replayedFrom)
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
	newest := &s.last
	if n := len(s.pending); n > 0 {
		newest = &s.pending[n-1]
	}
	future := p.Time > arrived+protocol.MaxAhead
	if !future {
		s.expect(p.Time, q.watermark.active)
	}
	at := len(s.pending)
	if floor := max(q.sealed, newest.Time); future || p.Time <= floor {
		source := newest.Time - newest.Offset
		switch {
		case s.remembers(r):
			if r.Time == source { // It still holds, so nothing was lost.
				s.doubted, s.reported = false, arrived
			}
			return resent
		case future:
			return tooEarly
		case s.step == 0 && r.Time > source:
			// To refuse a change would leave the old value standing. Its source time is kept.
			p.Time, p.Offset = floor+1, floor+1-r.Time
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
	return kept
}

func (q *sequencer) insert(s *sensor, at int, p sample.Point) {
	s.pending = slices.Insert(s.pending, at, p)
	if s.unnoted == 0 || p.Time < s.unnoted {
		s.unnoted = p.Time
	}
	q.pending, q.high = q.pending+1, max(q.high, p.Time)

	mark := fingerprint(p.Time-p.Offset, p.Value)
	if len(s.recent) < 64 || s.step > 0 && len(s.recent) < int(min(4096, rememberFor/s.step)) {
		s.recent = append(s.recent, mark)
		return
	}
	s.recent[s.oldest] = mark
	if s.oldest++; s.oldest == len(s.recent) {
		s.oldest = 0
	}
}

// expect notes that the sensor has reported a time. Its next sample comes at least half
// a step later, which leaves room for jitter and for a rate above the declared one.
func (s *sensor) expect(t, active sample.Time) {
	if s.heard = active; t > s.latest {
		s.latest, s.promised = t, t+min(s.step, t-s.latest)/2
	}
}

func fingerprint(source sample.Time, value float64) uint32 {
	x := (uint64(source)*0x9e3779b97f4a7c15 ^ math.Float64bits(value)) * 0xbf58476d1ce4e5b9
	return uint32((x ^ x>>32) * 0x94d049bb133111eb >> 32)
}

func (s *sensor) remembers(r *Reading) bool {
	return r.Time <= s.vouched && r.Time > s.vouched-rememberFor || slices.Contains(s.recent, fingerprint(r.Time, r.Value))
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
		steps = max(1, (p.Time-s.grid+s.step/2)/s.step)
		// Following slowly, the grid tracks the source's rate but not one sample's jitter.
		s.grid += steps * s.step
		s.grid = min(s.grid+(p.Time-s.grid)/4, p.Time+s.step/2)
	case p.Incarnation == afterLoss:
		steps = 2
	}
	p.Seq, p.Incarnation = s.last.Seq+uint64(steps), incarnation
	s.last = *p
}
