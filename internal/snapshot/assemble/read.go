package assemble

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// ErrNoStream reports a stream that is not in the alert's scope.
var ErrNoStream = errors.New("the snapshot has no such stream")

// ErrDamaged reports samples that a source once had, and cannot read now.
var ErrDamaged = errors.New("some of the stored samples are damaged, and no good copy is within reach")

// ReadRuns returns the chosen samples of a group in a span, as encoded runs in which each
// sensor's times rise. It fails if any of them is damaged.
func ReadRuns(source Source, place Place, span sample.Span, choice Choice) ([]byte, error) {
	pieces, err := source.Pieces(place, span)
	if err != nil {
		return nil, err
	}
	shares, err := choice.shares(pieces, span)
	if err != nil {
		return nil, err
	}
	var rows []sample.Run
	for i, share := range shares {
		if len(share) == 0 {
			continue
		}
		runs, err := decode(&pieces[i])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		rows = appendClipped(rows, runs, share)
	}
	return encodeByTime(rows), nil
}

func encodeByTime(rows []sample.Run) []byte {
	slices.SortStableFunc(rows, func(a, b sample.Run) int { return cmp.Compare(a.Start, b.Start) })
	return encodeRuns(rows)
}

func appendClipped(rows []sample.Run, runs []byte, spans sample.Spans) []sample.Run {
	for r := range sample.Runs(runs) {
		for _, span := range spans {
			if part := r.Clip(span); part.Count > 0 {
				rows = append(rows, part)
			}
		}
	}
	return rows
}

func encodeRuns(rows []sample.Run) []byte {
	size := 0
	for i := range rows {
		size += sample.HeaderSize + len(rows[i].Times) + len(rows[i].Values) + len(rows[i].Quality)
	}
	out := make([]byte, 0, size)
	for i := range rows {
		out = rows[i].Append(out)
	}
	return out
}

// Runs returns a group's samples as encoded runs, with every restated row still in them.
// If it is told which streams are wanted, it may leave out the others.
func (p *Picture) Runs(place Place, wanted ...StreamID) (runs []byte, err error) {
	i, ok := p.index[place]
	switch {
	case !ok:
		return nil, ErrNoStream
	case wanted != nil && p.isLong(place):
		runs, err = p.readColumns(place, p.groups[i].Span, wanted)
	default:
		runs, err = ReadRuns(p.source, place, p.groups[i].Span, p.choices[place])
	}
	return numberRuns(runs, place, shapeOf(p.Catalog, place), p.lacks[place], p.byRate), err
}

// Reader reads a picture's streams. It decodes a group once for all its sensors if
// they are read one after another, unless it is very long, and belongs to one goroutine.
type Reader struct {
	picture *Picture
	place   Place
	runs    []byte
	flagged bool // Some run has quality flags.
}

// Reader returns a new reader.
func (p *Picture) Reader() *Reader { return &Reader{picture: p} }

// Points appends a stream's samples to dst, by rising time.
//
// A report-on-change sensor may begin with one sample flagged sample.Restated: its
// last value from before the stream's span, with that sample's own source time.
func (r *Reader) Points(dst []sample.Point, id StreamID) ([]sample.Point, error) {
	p := r.picture
	if id.Step > 0 {
		stream := p.derived.find(id)
		if stream == nil {
			return nil, ErrNoStream
		}
		return stream.points(dst)
	}
	place := id.Place()
	i, ok := p.index[place]
	if !ok || id.Key.Sensor < 1 || id.Key.Sensor > p.Catalog.Kinds[place.Kind].Count {
		return nil, ErrNoStream
	}
	if r.place != place || p.isLong(place) {
		runs, err := p.Runs(place, id)
		if err != nil {
			return nil, err
		}
		r.place, r.runs, r.flagged = place, runs, false
		for run := range sample.Runs(runs) {
			r.flagged = r.flagged || run.Quality != nil
		}
	}
	first := len(dst)
	if dst = appendPoints(dst, r.runs, id.Key.Sensor-1); r.flagged {
		dst = dst[:first+len(restateOnce(dst[first:], p.groups[i].Span.From, p.choices[place].Unfilled))]
	}
	return dst, nil
}

func appendPoints(dst []sample.Point, runs []byte, sensor int) []sample.Point {
	count := 0
	for run := range sample.Runs(runs) {
		if run.First <= sensor && sensor < run.First+run.Sensors {
			count += run.Count
		}
	}
	dst = slices.Grow(dst, count)
	for run := range sample.Runs(runs) {
		dst = run.AppendPoints(dst, sensor)
	}
	return dst
}

// restateOnce drops, in place, rows that repeat the sample before them. A leading
// one is moved back to its own time, unless that is in a gap before it.
func restateOnce(points []sample.Point, from sample.Time, gaps sample.Spans) []sample.Point {
	restated := func(p sample.Point) bool { return p.Quality&sample.Restated != 0 }
	out := points[:0]
	for _, p := range points {
		if n := len(out); !restated(p) || n == 0 || out[n-1].Seq != p.Seq || out[n-1].Incarnation != p.Incarnation {
			out = append(out, p)
		}
	}
	if len(out) > 0 && restated(out[0]) {
		source, offset := out[0].Time-out[0].Offset, sample.Time(0)
		if i := slices.IndexFunc(out, func(p sample.Point) bool { return !restated(p) }); i > 0 && !sameClock(out[i].Offset, 0) {
			offset = out[i].Offset
		}
		if source+offset > from && gaps.Meets(sample.Span{From: from, To: out[0].Time}) {
			return out
		}
		out[0].Time = min(source+offset, from)
		out[0].Offset = out[0].Time - source
	}
	return out
}
