package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// cell is a decoded sample that came with a time of its own.
type cell struct {
	at, offset sample.Time // Its farm time, and that less its source time.
	value      float64
	sensor     uint16
	session    uint16
	quality    sample.Quality
	guess      Guess
	turn       uint16 // Its entry's, in a chain.
}

// usualRoom is the most cells that live samples need.
const usualRoom = 1024

// appendCells decodes those of a section that are of its first sensors. It reports whether it has nothing else, and all are Timed,
// with no Status, and outdated by no rewiring.
func appendCells(cells []cell, section []byte, sensors int, rewired Rewirings) (_ []cell, plain bool) {
	if guess := len(section) / usualSize; guess > usualRoom { // A backlog's would outgrow its room many times.
		cells = slices.Grow(cells, guess)
	}
	plain = true
	in := openBody(log.SectionBody(section))
	for in.next() {
		if int(in.Sensor) >= sensors {
			return cells, false
		}
		plain = plain && in.Mode == Timed && in.Status == 0 && (rewired == "" || !rewired.Outdate(&in.Reading))
		if in.HasTime() {
			cells = append(cells, cell{in.Farm(), in.Offset, in.Value, in.Sensor, in.Session, in.Quality, in.Guess, 0})
		}
	}
	return cells, plain
}

// dropThrough leaves the cells after some time.
func dropThrough(cells []cell, t sample.Time) []cell {
	kept := cells[:0]
	for i := range cells {
		if cells[i].at > t {
			kept = append(kept, cells[i])
		}
	}
	return kept
}

// sorted returns each sensor's cells of a span, in their order. They lie side by side, in one buffer.
func (r *room) sorted(cells []cell, sensors int, span sample.Span) [][]sample.Point {
	r.next = append(r.next[:0], make([]int, sensors)...)
	count := 0
	for i := range cells {
		if c := &cells[i]; span.Has(c.at) {
			r.next[c.sensor]++
			count++
		}
	}
	r.points, r.views = slices.Grow(r.points[:0], count)[:count], r.views[:0]
	start := 0
	for sensor, own := range r.next {
		r.views, r.next[sensor] = append(r.views, r.points[start:start+own]), start
		start += own
	}
	for i := range cells {
		if c := &cells[i]; span.Has(c.at) {
			p := &r.points[r.next[c.sensor]]
			p.Time, p.Offset, p.Value, p.Quality, p.Incarnation = c.at, c.offset, c.value, c.quality, sample.Unnumbered
			r.next[c.sensor]++
		}
	}
	return r.views
}
