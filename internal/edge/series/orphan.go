package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A birth vouches for its values only while its connection lasts. The process that took it logs a Doubt
// when that ends, unless the process itself has ended first. Then the group's primary must.

// Resumed is the Value of an Affirm that comes with no report of the value: its connection has outlasted its edge's absence.
// It ends only the Doubts about its gateway's connections.
const Resumed = 1

func (l *logged) affirms() bool { return l.Mode == Affirm && l.Value == 0 }
func (l *logged) resumes() bool { return l.Mode == Affirm && l.Value == Resumed }

// isOf reports whether a Doubt or Unbind is about the connection that had a birth. It has that time only to a millisecond.
func (l *logged) isOf(gateway uint32, born sample.Time) bool {
	return l.Gateway == gateway && max(l.born()-born, born-l.born()) < sample.Millisecond
}

// ends reports whether a notice ends an earlier Doubt or Lost.
func (l *logged) ends(doubt *logged) bool {
	if doubt.Mode == Lost || l.affirms() {
		return l.affirms()
	}
	return l.resumes() && doubt.Gateway == l.Gateway || l.Mode == Unbind && doubt.isOf(l.Gateway, l.born())
}

// isFreed reports whether a Doubt's birth has been unbound by some time.
func (s *sensor) isFreed(doubt *logged, t sample.Time) bool {
	for i := countThrough(s.notices, t) - 1; i >= 0 && s.notices[i].Farm() > doubt.born(); i-- {
		if notice := &s.notices[i]; notice.Mode == Unbind && notice.ends(doubt) {
			return true
		}
	}
	return false
}

// Birth is an Affirm whose connection has given a value that no Doubt has followed.
type Birth struct {
	Taker uint64
	// Outlived says that its taker took a change after the farm had given it up. Carries then don't show that it was alive.
	Outlived bool
	affirm   logged
	// heard is when its taker last took anything of the group. ended is the time of the sensor's next Affirm, or sample.Forever.
	heard, ended sample.Time
}

// Births returns those that no carry has seen end, and the time of the last carry, or zero.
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
		for _, b := range g.sensors[i].undoubtedBirths() {
			if from := arrivals[b.Taker].fromLast(b.ended); len(from) > 0 && from[0] < b.ended {
				b.heard = max(b.heard, from[0])
			}
			if b.ended > carried || b.Outlived {
				births = append(births, b)
			}
		}
	}
	return births, carried
}

func (s *sensor) undoubtedBirths() (births []Birth) {
	ended := sample.Forever
	var freed []uint64  // The takers that have unbound the next Affirm to be met.
	var doubts []logged // Since that.
	for _, notice := range slices.Backward(s.notices) {
		switch {
		case notice.Mode == Doubt && !s.isOutdated(&notice):
			doubts = append(doubts, notice)
		case notice.Mode == Unbind:
			freed = append(freed, notice.entry.Taker)
		case notice.Mode == Affirm:
			b, doubted := s.birthOf(notice, ended, doubts)
			if !slices.Contains(freed, b.Taker) && !doubted && notice.Farm()+1 < ended {
				births = append(births, b)
			}
			ended, doubts, freed = notice.Farm(), nil, nil
		}
	}
	return births
}

// birthOf reports too whether one of the Doubts since the Affirm is about the last value that came of it.
func (s *sensor) birthOf(affirm logged, ended sample.Time, doubts []logged) (b Birth, doubted bool) {
	b = Birth{Taker: affirm.entry.Taker, affirm: affirm, ended: ended}
	n := countThrough(s.kept, ended)
	for n > 0 && s.kept[n-1].arrived >= ended-1 { // It came with the next birth, or later.
		n--
	}
	if n > 0 && s.kept[n-1].entry.Taker == b.Taker {
		b.heard = s.kept[n-1].arrived
	}
	for i := range doubts {
		doubt := &doubts[i]
		isClosed := doubt.entry.Taker == b.Taker && doubt.Gateway == affirm.Gateway // What follows is a will, or another connection's.
		doubted = doubted || isClosed || doubt.Farm() >= b.heard
		b.Outlived = b.Outlived || doubt.isOf(affirm.Gateway, affirm.Farm())
	}
	return b, doubted
}

// Doubt returns the notice that ends the birth, given a time at which its taker was still alive.
func (b *Birth) Doubt(alive sample.Time) Reading {
	born := b.affirm.Farm()
	t := min(max(born+1, b.heard+1, min(alive, b.ended-sample.Second)), b.ended-1)
	return Reading{Time: t, Value: float64((t - born) / sample.Millisecond), Gateway: b.affirm.Gateway, Sensor: b.affirm.Sensor, Mode: Doubt}
}
