package export

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

var le = binary.LittleEndian

// sheet is a table with its samples.
type sheet struct {
	*Table
	manifest *Manifest
	tracks   []track // One for each of Streams.
}

// track is one stream's samples, by rising time. Its runs may hold other sensors too.
type track struct {
	*Stream
	gaps sample.Spans // Those that the manifest declares.
	runs []sample.Run

	breaks sample.Spans // The gaps after which a view shows a restated value again.
}

// point is a sample with the width that it is kept in.
type point struct {
	sample.Point
	wide bool
}

func newSheet(m *Manifest, table *Table, gaps gapIndex) *sheet {
	s := &sheet{Table: table, manifest: m, tracks: make([]track, len(table.Streams))}
	for i := range s.tracks {
		s.tracks[i] = track{Stream: &table.Streams[i], gaps: gaps.of(table.Streams[i].ID)}
		if m.Version >= restatesAfterGaps {
			s.tracks[i].breaks = s.tracks[i].gaps
		}
	}
	return s
}

// load takes the samples from a picture, and counts them in the manifest.
func (s *sheet) load(pic *assemble.Picture) (err error) {
	var place assemble.Place
	var runs []byte
	for i := range s.tracks {
		t, id := &s.tracks[i], idOf(s.tracks[i].ID)
		if id.Step > 0 {
			points, err := pic.Reader().Points(nil, id)
			if err != nil {
				return err
			}
			for _, p := range points {
				t.add(point{p, true})
			}
			t.Samples = len(points)
			continue
		}
		if id.Place() != place {
			place = id.Place()
			if runs, err = pic.Runs(place, s.streamsOf(place)...); err != nil {
				return err
			}
		}
		for r := range sample.Runs(runs) {
			if r.First <= t.sensor() && t.sensor() < r.First+r.Sensors {
				t.runs, t.Samples = append(t.runs, *r), t.Samples+r.Count
			}
		}
	}
	return nil
}

// streamsOf lists the sheet's raw streams of one group.
func (s *sheet) streamsOf(place assemble.Place) (ids []assemble.StreamID) {
	for i := range s.tracks {
		if id := idOf(s.tracks[i].ID); id.Step == 0 && id.Place() == place {
			ids = append(ids, id)
		}
	}
	return ids
}

// sensor is the track's index in its runs' kind.
func (t *track) sensor() int { return max(0, t.ID.Sensor-1) }

// add appends a sample, in runs of the track's own.
func (t *track) add(p point) {
	var r *sample.Run
	if len(t.runs) > 0 {
		r = &t.runs[len(t.runs)-1]
	}
	if r == nil || r.Wide != p.wide || r.Incarnation != p.Incarnation || r.Offset != p.Offset || r.Seq+uint64(r.Count) != p.Seq {
		t.runs = append(t.runs, sample.Run{
			Kind: sample.KindID(t.ID.Kind), First: t.sensor(), Sensors: 1,
			Incarnation: p.Incarnation, Seq: p.Seq, Start: p.Time, Offset: p.Offset, Wide: p.wide,
		})
		r = &t.runs[len(t.runs)-1]
	}
	if r.Count == 1 {
		r.Step = p.Time - r.Start
	}
	if r.Times == nil && r.Time(r.Count) != p.Time {
		for row := range r.Count {
			r.Times = le.AppendUint64(r.Times, uint64(r.Start+sample.Time(row)*r.Step))
		}
	}
	if r.Times != nil {
		r.Times = le.AppendUint64(r.Times, uint64(p.Time))
	}
	if r.Quality != nil || p.Quality != 0 {
		r.Quality = append(append(r.Quality, make([]byte, r.Count-len(r.Quality))...), byte(p.Quality))
	}
	if r.Count++; p.wide {
		r.Values = le.AppendUint64(r.Values, math.Float64bits(p.Value))
	} else {
		r.Values = le.AppendUint32(r.Values, math.Float32bits(float32(p.Value)))
	}
}

// cursor steps through a track.
type cursor struct {
	point
	sensor, row int
	runs        []sample.Run
	breaks      sample.Spans
}

func (t *track) cursor() cursor { return cursor{sensor: t.sensor(), runs: t.runs, breaks: t.breaks} }

// next moves to the next sample. After the last, the time is sample.Forever.
func (c *cursor) next() bool {
	if len(c.runs) == 0 {
		c.Time = sample.Forever
		return false
	}
	r := &c.runs[0]
	column := c.sensor - r.First
	c.Time, c.Offset, c.Seq, c.Incarnation = r.Time(c.row), r.Offset, r.Seq+uint64(c.row), r.Incarnation
	c.Value, c.Quality, c.wide = r.Value(c.row, column), r.QualityAt(c.row, column), r.Wide
	if c.Value != c.Value && !r.Wide { // A conversion would make a signalling NaN quiet.
		bits := uint64(le.Uint32(r.Values[4*(c.row*r.Sensors+column):]))
		c.Value = math.Float64frombits(bits>>31<<63 | 0x7ff<<52 | bits&(1<<23-1)<<29)
	}
	if c.row++; c.row == r.Count {
		c.runs, c.row = c.runs[1:], 0
	}
	return true
}

// nextNew is next, but passes over rows that only restate the sample before them, with no gap between.
func (c *cursor) nextNew() bool {
	last := c.point
	for c.next() {
		if last.Time == 0 || !c.restates(&last) || c.breaks.Meets(sample.Span{From: last.Time, To: c.Time}) {
			return true
		}
	}
	return false
}

func (p *point) restates(last *point) bool {
	return p.Quality&sample.Restated != 0 && p.Seq == last.Seq && p.Incarnation == last.Incarnation
}

// all ranges over the track's rows. The point is reused.
func (t *track) all() iter.Seq[*point] {
	return func(yield func(*point) bool) {
		c := t.cursor()
		for c.next() {
			if !yield(&c.point) {
				return
			}
		}
	}
}

// has reports whether any row passes a test.
func (t *track) has(test func(*point) bool) bool {
	for p := range t.all() {
		if test(p) {
			return true
		}
	}
	return false
}

func finite(v float64) bool { return !math.IsNaN(v) && !math.IsInf(v, 0) }
