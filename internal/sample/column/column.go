// Package column turns single samples into runs, for sources that report one sensor
// at a time. Adjacent sensors with the same times and numbers share a run.
package column

import (
	"encoding/binary"
	"math"

	"github.com/windsnap/windsnap/internal/sample"
)

// RestateEvery is how often a report-on-change sensor's last sample is repeated.
const RestateEvery = sample.Second

// Restate returns p as a repeat at a later farm time.
func Restate(p sample.Point, at sample.Time) sample.Point {
	p.Offset += at - p.Time
	p.Time = at
	p.Quality |= sample.Restated
	return p
}

// Packer holds buffers that are reused from one call to the next.
type Packer struct{ times, values, quality []byte }

// Append appends encoded runs for one kind. It takes each sensor's points, in rising time.
func (p *Packer) Append(dst []byte, kind sample.KindID, sensors [][]sample.Point) []byte {
	var r sample.Run
	for first, end := 0, 0; first < len(sensors); first = end {
		rows := sensors[first]
		for end = first + 1; end < len(sensors) && sameRows(rows, sensors[end]); {
			end++
		}
		for lo, hi := 0, 0; lo < len(rows); lo = hi {
			for hi = lo + 1; hi < len(rows) && follows(&rows[hi-1], &rows[hi]); {
				hi++
			}
			r.Kind, r.First = kind, first
			p.table(&r, sensors[first:end], lo, hi)
			dst = r.Append(dst)
		}
	}
	return dst
}

func sameRows(rows, others []sample.Point) bool {
	if len(rows) != len(others) {
		return false
	}
	for i := range rows {
		if a, b := &rows[i], &others[i]; a.Time != b.Time || a.Seq != b.Seq || a.Offset != b.Offset || a.Incarnation != b.Incarnation {
			return false
		}
	}
	return true
}

func follows(a, b *sample.Point) bool {
	return b.Seq == a.Seq+1 && a.Offset == b.Offset && a.Incarnation == b.Incarnation
}

// table lays out rows lo up to hi in the narrowest form that keeps every bit.
func (p *Packer) table(r *sample.Run, sensors [][]sample.Point, lo, hi int) {
	le, rows := binary.LittleEndian, sensors[0][lo:hi]
	r.Sensors, r.Count, r.Step, r.Wide, r.Times, r.Quality = len(sensors), len(rows), 0, false, nil, nil
	r.Incarnation, r.Seq, r.Start, r.Offset = rows[0].Incarnation, rows[0].Seq, rows[0].Time, rows[0].Offset
	if len(rows) > 1 {
		r.Step = rows[1].Time - rows[0].Time
	}
	even, flagged := true, false
	p.times, p.values, p.quality = p.times[:0], p.values[:0], p.quality[:0]
	for i := range rows {
		row := &rows[i]
		even = even && row.Time == r.Time(i)
		p.times = le.AppendUint64(p.times, uint64(row.Time))
		for _, points := range sensors {
			point := &points[lo+i]
			r.Wide = r.Wide || math.Float64bits(float64(float32(point.Value))) != math.Float64bits(point.Value)
			flagged = flagged || point.Quality != 0
			p.quality = append(p.quality, byte(point.Quality))
		}
	}
	for i := lo; i < hi; i++ {
		for _, points := range sensors {
			if r.Wide {
				p.values = le.AppendUint64(p.values, math.Float64bits(points[i].Value))
			} else {
				p.values = le.AppendUint32(p.values, math.Float32bits(float32(points[i].Value)))
			}
		}
	}
	r.Values = p.values
	if !even {
		r.Times, r.Step = p.times, 0
	}
	if flagged {
		r.Quality = p.quality
	}
}
