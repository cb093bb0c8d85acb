package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Birth is a connection that vouches for a sensor's value.
type Birth struct {
	lastvalue.Connection
	sensor int
}

// Births returns those that no carry has seen end, and the time of the last carry, or zero.
func Births(had []log.Entry, shape Shape) (open []Birth, carried sample.Time) {
	arrivals := map[uint64][]sample.Time{}
	for _, e := range distinct(had, shape.Kind, func(*log.Entry) bool { return true }) {
		arrivals[e.ID.Taker] = append(arrivals[e.ID.Taker], e.Arrived)
		if e.Flags&log.Carry != 0 {
			carried = max(carried, e.Span.To)
		}
	}
	g := gather(had, shape)
	for i := range g.sensors {
		for _, c := range g.sensors[i].value.Connections(changesOf(g.sensors[i].kept)) {
			if n, _ := slices.BinarySearch(arrivals[c.Taker], c.Replaced); n > 0 {
				c.Heard = max(c.Heard, arrivals[c.Taker][n-1])
			}
			if c.Replaced > carried || c.Outlived {
				open = append(open, Birth{c, i})
			}
		}
	}
	return open, carried
}

// Doubt returns the notice that ends the connection, given a time at which its taker was still alive.
func (c *Birth) Doubt(alive sample.Time) Reading {
	return loggedOf(new(c.End(alive)), c.sensor).Reading
}

// Unbinds returns, by sensor, the notices that a function gives.
func Unbinds(had []log.Entry, shape Shape, unbind func(*lastvalue.Sensor) *lastvalue.Notice) map[int]Reading {
	g, notices := gather(had, shape), map[int]Reading{}
	if len(g.sensors) == 0 { // The logs in reach have nothing of it.
		g.sensors = make([]sensor, shape.Sensors)
	}
	for i := range g.sensors {
		if n := unbind(&g.sensors[i].value); n != nil {
			notices[i] = NoticeOf(*n)
		}
	}
	return notices
}
