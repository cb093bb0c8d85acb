package field

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// noteMargin keeps a note past its use. When a home dies, some shards may lack its
// last batches, and the next home starts from the one that is furthest behind.
const noteMargin = 3 * sample.Second

// keepRoomFor bounds the room that a sensor keeps after long messages, for the next.
const keepRoomFor = 3 * sample.Second

// note is what another home needs in order to carry on.
type note struct {
	Incarnation uint32
	Offset      sample.Time
	Unsure      sample.Time `cbor:",omitempty"` // As in sequencer.
	Forgot      sample.Time `cbor:",omitempty"` // Likewise.
	// These three are of its standing. Unstored says that the page may lack a change.
	Restoring bool        `cbor:",omitempty"`
	Resumed   sample.Time `cbor:",omitempty"`
	Unstored  bool        `cbor:",omitempty"`
	// A sealed batch's note has its end, and each sensor's last point as runs.
	Sealed  sample.Time `cbor:",omitempty"`
	Last    []byte      `cbor:",omitempty"`
	Doubted [][2]int    `cbor:",omitempty"` // Kind and sensor.
	// The last note of a flush has the samples that are not sealed yet, as runs.
	Pending []byte `cbor:",omitempty"`
}

// flush seals what it can and notes the rest, so that the batches hold all that was taken.
func (q *sequencer) flush(now sample.Time, send func(*ingest.Batch) error) error {
	through := q.sealable(now)
	for b, due := q.nextSpan(through); ; {
		var n note
		if due {
			q.runs = q.pack(q.runs, func(s *sensor, points []sample.Point) []sample.Point { return q.sealSensor(s, points, b.Span.To) })
			q.sealed = b.Span.To
			b.Runs, b.NoteUntil, n = q.runs, q.sealed+noteMargin, q.numbering()
		} else {
			b, n = ingest.Batch{Span: sample.Span{From: q.sealed, To: q.sealed}}, q.note()
		}
		next, more := q.nextSpan(through)
		if !more { // The last batch takes the rest with it.
			if q.unsealed = q.pack(q.unsealed, unnoted); len(q.unsealed) > 0 {
				n.Pending, b.NoteUntil = q.unsealed, q.high+noteMargin
			} else if !due {
				return nil
			}
		}
		b.Note = records.Marshal(n)
		if err := send(&b); err != nil || !more {
			return err
		}
		b = next
	}
}

// unnoted appends a sensor's pending points that no note holds yet.
func unnoted(s *sensor, points []sample.Point) []sample.Point {
	for i := len(s.pending) - 1; s.unnoted != 0 && i >= 0 && s.pending[i].Time >= s.unnoted; i-- {
		points = append(points, s.pending[i])
	}
	s.unnoted = 0
	slices.Reverse(points)
	for i := range points {
		points[i].Seq = uint64(i) // So that they make one run.
	}
	return points
}

// nextSpan picks at most a second, and steps over a time in which the source was silent.
func (q *sequencer) nextSpan(through sample.Time) (b ingest.Batch, ok bool) {
	if q.pending == 0 || q.sealed >= through {
		return b, false
	}
	earliest, step := sample.Forever, sample.Time(0)
	for s := range q.sensors {
		if len(s.pending) > 0 && (s.pending[0].Time < earliest || s.pending[0].Time == earliest && step == 0) {
			earliest, step = s.pending[0].Time, s.step
		}
	}
	b.Span.From = q.sealed
	switch {
	case q.unsure > q.sealed && earliest > q.inherited:
		// What comes before may have been acknowledged and lost. A change can be older than
		// that loss, so only a periodic sample shows where the source has carried on.
		if b.Span.From = min(earliest-1, q.unsure); b.Span.From > q.sealed {
			b.Before = records.CopiesLost
		}
		if step == 0 || earliest > b.Span.From+1 {
			through = min(through, b.Span.From+1)
		}
	case earliest-q.sealed > max(silentAfter, 2*step):
		b.Span.From, b.Before = earliest-1, records.SourceSilent
	}
	if earliest <= q.inherited {
		through = min(through, q.inherited)
	}
	b.Span.To = min(through, b.Span.From+column.RestateEvery)
	return b, !b.Span.Empty()
}

// pack overwrites a buffer with runs of the points that pick appends for each sensor.
func (q *sequencer) pack(runs []byte, pick func(*sensor, []sample.Point) []sample.Point) []byte {
	runs = runs[:0]
	for kind, sensors := range q.kinds {
		for len(q.columns) < len(sensors) {
			q.columns = append(q.columns, nil)
		}
		for i := range sensors {
			q.columns[i] = pick(&sensors[i], q.columns[i][:0])
		}
		runs = q.packer.Append(runs, sample.KindID(kind), q.columns[:len(sensors)])
	}
	return runs
}

func (q *sequencer) sealSensor(s *sensor, points []sample.Point, through sample.Time) []sample.Point {
	for _, p := range s.pending {
		if p.Time > through {
			break
		}
		points = append(points, p)
		s.number(&points[len(points)-1], q.incarnation)
	}
	if q.pending -= len(points); len(points) > 0 && s.step > 0 && through > q.inherited {
		q.unsure = 0
	}
	if size := cap(s.pending); size > cap(s.room) && s.step > 0 && sample.Time(size) <= keepRoomFor/s.step {
		s.room = s.pending[:0]
	}
	if s.pending = s.pending[len(points):]; len(s.pending) <= cap(s.room) {
		s.pending = append(s.room, s.pending...)
	}
	lost := s.doubted || len(s.pending) > 0 && s.pending[0].Incarnation == afterLoss
	if s.step == 0 && s.last.Time != 0 && !lost && through-s.last.Time >= column.RestateEvery {
		s.last = column.Restate(s.last, through)
		points = append(points, s.last)
	}
	return points
}

// note returns what every note has.
func (q *sequencer) note() note {
	n := note{Incarnation: q.incarnation, Offset: q.clock.offset, Unsure: q.unsure, Forgot: q.forgot}
	if st := &q.standing; len(st.sensors) > 0 {
		n.Unstored = slices.ContainsFunc(st.sensors, func(s held) bool { return s.shown.revision > st.stored })
		if st.restoring {
			n.Restoring, n.Resumed = true, st.resumed
		}
	}
	return n
}

// numbering returns the note of a sealed batch. It is good until the next call.
func (q *sequencer) numbering() note {
	n := q.note()
	q.last = q.pack(q.last, func(s *sensor, points []sample.Point) []sample.Point {
		p := s.last
		if p.Time == 0 {
			return points
		}
		if s.step > 0 {
			p.Value, p.Quality = 0, 0
		}
		return append(points, p)
	})
	n.Sealed, n.Last = q.sealed, q.last
	for kind, sensors := range q.kinds {
		for i := range sensors {
			if sensors[i].doubted {
				n.Doubted = append(n.Doubted, [2]int{kind, i})
			}
		}
	}
	return n
}

// withSpare puts spare notes in the place of those that may not be the latest, if they have the numbering.
func withSpare(position ingest.Position) ingest.Position {
	numbers := func(data []byte) bool {
		var n note
		return records.Unmarshal(data, &n) == nil && n.Last != nil && n.Sealed >= position.Kept
	}
	if slices.ContainsFunc(position.Spare, numbers) {
		position.Notes, position.Unsure = slices.Concat(position.Notes, position.Spare), 0
	}
	return position
}

// resume carries on from an earlier home's notes. If they may not be the latest, it takes
// only their samples: it keeps its own new incarnation, and vouches for no last value.
func (q *sequencer) resume(position ingest.Position, now sample.Time) error {
	position = withSpare(position)
	q.sealed, q.high = position.Kept, position.Kept
	q.watermark.moved = now
	q.watermark.hear(now, 0, q.lateness)
	notes := make([]note, len(position.Notes))
	var numbering, latest *note
	last := &note{Unstored: true}
	for i, data := range position.Notes {
		n := &notes[i]
		if err := records.Unmarshal(data, n); err != nil {
			return fmt.Errorf("read the last home's note: %w", err)
		}
		q.clock.offset, q.unsure, q.forgot, last = n.Offset, n.Unsure, n.Forgot, n
		if n.Last != nil && n.Sealed >= q.sealed && (numbering == nil || n.Sealed <= numbering.Sealed) {
			numbering = n
		}
		if n.Last != nil && (latest == nil || n.Sealed >= latest.Sealed) {
			latest = n
		}
	}
	if numbering != nil {
		// A shard may be further behind than the notes reach. What it lacks was sent, and is no silence.
		// Nor can any of it be sealed again, since the notes have only what was unsealed at the time.
		if numbering.Sealed > q.sealed || latest.Sealed-numbering.Sealed > noteMargin {
			numbering = latest
		}
		q.sealed, q.high = numbering.Sealed, numbering.Sealed
	}
	if q.unsure = max(q.unsure, position.Unsure); position.Unsure != 0 {
		numbering = nil
	}
	if numbering != nil {
		q.incarnation = numbering.Incarnation
		q.unpack(numbering.Last, func(s *sensor, _ Reading, p sample.Point) {
			s.last, s.grid, s.vouched = p, p.Time, p.Time-p.Offset
			s.expect(p.Time, q.watermark.active)
		})
		for _, id := range numbering.Doubted {
			if s := q.sensor(sample.KindID(id[0]), id[1]); s != nil {
				s.doubted = true
			}
		}
	}
	for _, n := range notes {
		q.unpack(n.Pending, func(s *sensor, r Reading, p sample.Point) {
			at, found := slices.BinarySearchFunc(s.pending, p.Time, func(have sample.Point, t sample.Time) int { return int(have.Time - t) })
			if !found && p.Time > max(q.sealed, s.last.Time) {
				q.insert(s, at, p)
				q.memory.add(&r)
				s.expect(p.Time, q.watermark.active)
				s.doubted = position.Unsure != 0 && s.step == 0
				s.outdated = s.doubted
			}
		})
	}
	if position.Unsure != 0 {
		q.inherited, q.forgot = q.high, min(position.Unsure, now)
	}
	q.inherit(last, position.Unsure != 0)
	if numbering != nil {
		q.watermark.returned -= q.lateness // The note has said which sensors report.
	}
	return nil
}

func (q *sequencer) unpack(runs []byte, take func(*sensor, Reading, sample.Point)) {
	var points []sample.Point
	for r := range sample.Runs(runs) {
		for i := r.First; i < r.First+r.Sensors; i++ {
			if s := q.sensor(r.Kind, i); s != nil {
				points = r.AppendPoints(points[:0], i)
				for _, p := range points {
					take(s, Reading{Time: p.Time - p.Offset, Value: p.Value, Kind: r.Kind, Sensor: uint16(i)}, p)
				}
			}
		}
	}
}
