package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A birth vouches for its values only while its connection lasts. The process that took it logs a Doubt
// when that ends, unless the process itself has ended first. Then the group's primary must.

// These are the Values of an Affirm that comes with no report of the value.
const (
	// Unbound only frees the one before it from its process. It ends no doubt.
	Unbound = 1
	// Resumed says that a connection has outlasted its edge's absence. It ends only the Doubts about its gateway's connections.
	Resumed = 2
)

func (l *logged) affirms() bool { return l.Mode == Affirm && l.Value == 0 }
func (l *logged) unbinds() bool { return l.Mode == Affirm && l.Value == Unbound }
func (l *logged) resumes() bool { return l.Mode == Affirm && l.Value == Resumed }

// ends reports whether a notice ends an earlier Doubt or Lost.
func (l *logged) ends(doubt *logged) bool {
	return l.affirms() || l.resumes() && doubt.Mode == Doubt && doubt.Gateway == l.Gateway
}

// Birth is an Affirm that no Doubt has followed.
type Birth struct {
	Taker  uint64
	affirm Reading
	// heard is when its taker last took anything of the group. ended is the time of the sensor's next Affirm, or sample.Forever.
	heard, ended sample.Time
}

// Births returns those that have been in force since the last carry, and the time of that, or zero.
func Births(had []log.Entry, shape Shape) (births []Birth, carried sample.Time) {
	arrivals := map[uint64]instants{}
	for _, e := range distinct(had, shape.Kind, func(*log.Entry) bool { return true }) {
		arrivals[e.ID.Taker] = append(arrivals[e.ID.Taker], e.Arrived)
		if e.Flags&log.Carry != 0 {
			carried = max(carried, e.Span.To)
		}
	}
	g := gather(had, shape)
	for i := range g.sensors {
		s := &g.sensors[i]
		for _, b := range s.undoubtedBirths(carried) {
			if from := arrivals[b.Taker].fromLast(b.ended); len(from) > 0 && from[0] < b.ended {
				b.heard = from[0]
			}
			if n := countThrough(s.kept, b.ended); n > 0 && s.kept[n-1].entry.Taker == b.Taker && s.kept[n-1].arrived < b.ended {
				b.heard = max(b.heard, s.kept[n-1].arrived)
			}
			births = append(births, b)
		}
	}
	return births, carried
}

// undoubtedBirths returns those that were in force after a time.
func (s *sensor) undoubtedBirths(since sample.Time) (births []Birth) {
	ended, doubted := sample.Forever, false
	var freed []uint64 // The takers that have unbound the next Affirm to be met.
	for _, notice := range slices.Backward(s.notices) {
		switch {
		case ended <= since:
			return births
		case notice.Mode == Doubt:
			doubted = doubted || !s.isOutdated(&notice)
		case notice.unbinds():
			freed = append(freed, notice.entry.Taker)
		case notice.Mode == Affirm:
			if !slices.Contains(freed, notice.entry.Taker) && !doubted && notice.Farm()+1 < ended {
				births = append(births, Birth{Taker: notice.entry.Taker, affirm: notice.Reading, ended: ended})
			}
			ended, doubted, freed = notice.Farm(), false, nil
		}
	}
	return births
}

// Doubt returns the notice that ends the birth, given a time at which its taker was still alive.
func (b *Birth) Doubt(alive sample.Time) Reading {
	born := b.affirm.Farm()
	t := min(max(born+1, b.heard+1, min(alive, b.ended-sample.Second)), b.ended-1)
	return Reading{Time: t, Value: float64((t - born) / sample.Millisecond), Gateway: b.affirm.Gateway, Sensor: b.affirm.Sensor, Mode: Doubt}
}
