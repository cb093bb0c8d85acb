package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge that vouches for a turbine's value writes every change that it sees, so it says nothing of a pulse that only another saw.
// That value is known only for as long as its own process reads on.

// Lone is a change that only its taker saw, and a time in which another process vouches for the sensor.
type Lone struct {
	lastvalue.Foreign
	*lastvalue.Change
	sensor int
	heard  sample.Time // When its taker was last seen at work.
}

// Loss returns the notice that ends a lone value, given a time at which its taker was still alive. None is due if it outlived that span.
func (l *Lone) Loss(alive sample.Time) (_ Reading, isDue bool) {
	t := max(l.Span.From, cmp.Or(l.GivenUp, max(alive, l.heard+1)))
	return loggedOf(&lastvalue.Notice{Kind: lastvalue.Lost, From: t, Time: t, Origin: l.Origin}, l.sensor).Reading, t < l.Span.To
}

// lone takes the time after which it has all entries. It passes over earlier changes, since a carry leaves out who else saw one.
// So does a takeover, of a change that it finds in the logs and has already seen end.
func (s *sensor) lone(whole sample.Time) (list []Lone) {
	next, hasGoneOn := sample.Forever, map[uint64]bool{}
	for i := range slices.Backward(s.kept) {
		l := &s.kept[i]
		if l.Session != 0 && l.Farm() > whole && next-l.Farm() > twinsWithin {
			for _, time := range s.value.ForeignTimes(l.change(), next) {
				if (time.GivenUp != 0 || !hasGoneOn[l.entry.Taker]) && s.hasOther(time.Voucher, l, next, whole) {
					list = append(list, Lone{Foreign: time, Change: l.change()})
				}
			}
		}
		next, hasGoneOn[l.entry.Taker] = l.Farm(), true
	}
	return list
}

// hasOther reports whether a process has another value than a change's, until the next.
func (s *sensor) hasOther(taker uint64, change *logged, next, whole sample.Time) bool {
	theirs := s.valueOf(func(other uint64) bool { return other == taker }, change, next, whole)
	return theirs != nil && !theirs.agrees(&change.Reading)
}

// valueOf returns what some processes have while a change holds, or nil. They may see it a poll later. A carried value may be anybody's.
func (s *sensor) valueOf(isAmong func(taker uint64) bool, change *logged, next, whole sample.Time) (newest *logged) {
	for _, list := range [][]logged{s.kept, s.resends} {
		for i := range countThrough(list, max(next-1, change.Farm()+s.sampledWithin)) {
			l := &list[i]
			isTheirs := isAmong(l.entry.Taker)
			if isTheirs && l.arrived >= change.arrived && l.agrees(&change.Reading) {
				return l
			}
			if l.Farm() < next && (isTheirs || l.Farm() <= whole) && (newest == nil || byTime(*l, *newest) > 0) {
				newest = l
			}
		}
	}
	return newest
}

// Retraction takes back a mark. It is due if another connection has missed nothing from its time Until the mark's end.
type Retraction struct {
	Reading
	Until sample.Time
}

// retractions returns those for the marks of edges that read a turbine. A mark stands if it may follow a value that only its own process saw.
func (g *group) retractions(sensor int, whole sample.Time) (list []Retraction) {
	s := &g.sensors[sensor]
	if !slices.ContainsFunc(s.kept, func(l logged) bool { return l.Session != 0 }) {
		return nil
	}
	for _, n := range s.value.Retractions(whole, &g.origins) {
		next, at := sample.Forever, countThrough(s.kept, n.Time-1)
		if at < len(s.kept) {
			next = s.kept[at].Farm()
		}
		if at == 0 || (sample.Span{From: n.Time - AliveGap, To: whole}).Has(s.kept[at-1].Farm()) {
			continue
		}
		change := &s.kept[at-1]
		if theirs := s.valueOf(func(other uint64) bool { return other != n.Entry.Taker }, change, next, whole); theirs != nil && theirs.agrees(&change.Reading) {
			list = append(list, Retraction{loggedOf(&n, sensor).Reading, s.value.AffirmedAfter(n.Time)})
		}
	}
	return list
}
