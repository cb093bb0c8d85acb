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
	// EndsAlone says that the value may end as one that only its taker saw.
	EndsAlone bool
}

// LooseEnds is what processes may have left unsaid of a group's values.
type LooseEnds struct {
	// Births has those that no carry has seen end.
	Births      []Birth
	Lone        []Lone
	Retractions []Retraction
	// Carried is the time of the last carry, or zero.
	Carried sample.Time
}

// LooseEndsIn takes what the logs have from some time on.
func LooseEndsIn(had []log.Entry, shape Shape, from sample.Time) (ends LooseEnds) {
	arrivals, whole := map[uint64][]sample.Time{}, sample.Time(0)
	for _, e := range distinct(had, shape.Kind, func(*log.Entry) bool { return true }) {
		arrivals[e.ID.Taker] = append(arrivals[e.ID.Taker], e.Arrived)
		if e.Flags&log.Carry == 0 {
			continue
		}
		if ends.Carried = max(ends.Carried, e.Span.To); e.Span.To <= from {
			whole = max(whole, e.Span.To)
		}
	}
	g := gather(had, shape)
	for i := range g.sensors {
		for _, c := range g.sensors[i].value.Connections(changesOf(g.sensors[i].kept)) {
			if n, _ := slices.BinarySearch(arrivals[c.Taker], c.Replaced); n > 0 {
				c.Heard = max(c.Heard, arrivals[c.Taker][n-1])
			}
			if c.Replaced > ends.Carried || c.Outlived {
				ends.Births = append(ends.Births, Birth{c, i, g.sensors[i].endsAlone(&c)})
			}
		}
		for _, l := range g.sensors[i].lone(whole) {
			l.sensor, l.heard = i, slices.Max(append(arrivals[l.Taker], l.Arrived))
			ends.Lone = append(ends.Lone, l)
		}
		ends.Retractions = append(ends.Retractions, g.retractions(i, whole)...)
	}
	return ends
}

// Doubt returns the notice that ends the connection, given a time at which its taker was still alive.
func (c *Birth) Doubt(alive sample.Time) Reading {
	return loggedOf(new(c.End(alive)), c.sensor).Reading
}

// Excuse returns the notice that voids such a Doubt, for a value that another connection has gone on reading until it vouched.
func (c *Birth) Excuse(alive sample.Time) Reading {
	n := c.End(alive)
	n.Kind = lastvalue.Unbind
	return loggedOf(&n, c.sensor).Reading
}

// endsAlone reports whether no other process has the value of a connection's last change, or has vouched well after that.
func (s *sensor) endsAlone(c *lastvalue.Connection) bool {
	var own, others *logged
	for _, list := range [][]logged{s.kept, s.resends} {
		for i := range list {
			if l := &list[i]; l.entry.Taker == c.Taker && l.arrived < c.Replaced && (own == nil || l.Farm() > own.Farm()) {
				own = l
			}
		}
	}
	if own == nil {
		return false
	}
	for _, list := range [][]logged{s.kept, s.resends} {
		for i := range list {
			if l := &list[i]; l.entry.Taker != c.Taker && l.Farm() <= own.Farm()+s.sampledWithin && (others == nil || l.Farm() > others.Farm()) {
				others = l
			}
		}
	}
	hasVouched := func(n lastvalue.Notice) bool {
		return n.Kind == lastvalue.Affirm && n.Entry.Taker != c.Taker && own.Farm()+AliveGap < n.Time && n.Time < c.Replaced
	}
	return (others == nil || !others.agrees(&own.Reading)) && !slices.ContainsFunc(s.value.Notices(), hasVouched)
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
