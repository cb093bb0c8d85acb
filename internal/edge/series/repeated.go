package series

import (
	"math"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that gets no answer sends the same samples again and again, cut anyhow, and the log keeps each copy. A chain has one
// sample for each time, so a late copy of that changes nothing. A read passes over those, and need not sort them all.

// repeated finds a chain's samples among those of later entries.
type repeated struct {
	from    sample.Time // Earlier ones have no bearing on the read.
	places  [][]int32   // Of each sensor's cells.
	indexed int
	news    []cell
}

// reset is for when the chain has ended.
func (r *repeated) reset() { r.places, r.indexed = nil, 0 }

func (r *repeated) index(s *steady) {
	if r.places == nil {
		r.places = make([][]int32, len(s.sensors))
	}
	for ; r.indexed < len(s.cells); r.indexed++ {
		sensor := s.cells[r.indexed].sensor
		r.places[sensor] = append(r.places[sensor], int32(r.indexed))
	}
}

// newsIn returns what an entry has beyond a chain, and true, if it may begin with late copies of that chain's samples, and has nothing else.
func (r *repeated) newsIn(e *log.Entry, s *steady) (news []cell, isSifted bool) {
	if e.Form != log.Field || e.Flags != 0 || len(s.entries) == 0 || e.Span.From >= s.slowest {
		return nil, false
	}
	r.news = r.news[:0]
	var last cell
	next := 0 // Where in its sensor's places the next copy should be.
	for in := range readingsOf(e, s.shape.Kind) {
		c := cell{at: in.Farm(), offset: in.Offset, value: in.Value, sensor: in.Sensor, session: in.Session, quality: in.Quality, guess: in.Guess}
		rises := c.sensor > last.sensor || c.sensor == last.sensor && c.at > last.at
		if in.Mode != Timed || in.Status != 0 || in.Catalog != 0 || int(c.sensor) >= len(s.sensors) || !rises {
			return nil, false
		}
		switch last = c; {
		case c.at > s.sensors[c.sensor].last:
			r.news = append(r.news, c)
		case c.at < r.from:
		case c.at >= e.Arrived-Timely:
			return nil, false
		default:
			r.index(s)
			places := r.places[c.sensor]
			if next >= len(places) || s.cells[places[next]].at != c.at {
				next = sort.Search(len(places)-1, func(i int) bool { return s.cells[places[i]].at >= c.at })
			}
			if !s.cells[places[next]].isLike(c) {
				return nil, false
			}
			next++
		}
	}
	return r.news, true
}

// isLike reports whether two are the same, whichever entries they came in.
func (c cell) isLike(other cell) bool {
	isSameValue := math.Float64bits(c.value) == math.Float64bits(other.value)
	c.value, c.turn, other.value, other.turn = 0, 0, 0, 0
	return isSameValue && c == other
}
