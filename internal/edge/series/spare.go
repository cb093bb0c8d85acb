package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Edges that can't reach each other both write what they read of a turbine, and a server may stamp one value anew for each.
// A sample is spare if another Session, as a rule a higher one, has its value for that time. It stays in the log, and is not served.
// So a value that only one edge saw is never left out.

// twinsWithin is how far apart two edges can sample one change. Each looks at least once a second.
const twinsWithin = 2 * sample.Second

// SessionsInAView is how many belong to each of the farm's views. They count from 1.
const SessionsInAView = 64

// polledIn ranks a poll by its edge's view, and is zero for any other sample. Of two polls for one slot, that of the later view stands.
// The other edge had been dropped, so the farm has judged and saved that time without it, perhaps by a newer catalogue.
func (r *Reading) polledIn() int {
	if r.Mode != Polled {
		return 0
	}
	return (int(r.Session) + SessionsInAView - 1) / SessionsInAView
}

// hasPolls reports whether an entry's samples of a kind are polled.
func hasPolls(e *log.Entry, kind sample.KindID) bool {
	for r := range readingsOf(e, kind) {
		return r.Mode == Polled
	}
	return false
}

// agrees reports whether two samples differ only in their times.
func (r *Reading) agrees(other *Reading) bool {
	return r.says() == other.says() && r.status() == other.status()
}

// add appends a sample that has yet to be settled.
func (s *sensor) add(l logged) {
	hasSlot := l.Mode == Polled && 0 < s.period && s.period <= sample.Second // Every edge gives it the same time.
	s.hasRivals = s.hasRivals || len(s.kept) > 0 && s.kept[0].Session != l.Session && !hasSlot
	s.kept = append(s.kept, l)
}

func hasSeveralSessions(list []logged) bool {
	return slices.ContainsFunc(list, func(l logged) bool { return l.Session != list[0].Session })
}

func (s *sensor) isSpare(i int) bool {
	switch {
	case !s.hasRivals || s.kept[i].Session == 0:
		return false
	case s.period == 0:
		return s.hasTwin(i)
	case i == 0 || i+1 == len(s.kept) || s.kept[i+1].Farm()-s.kept[i-1].Farm() > longestStep(s.period): // Nearly all are so.
		return false
	}
	// A periodic sensor repeats its values, so the other must also have left no room for one more.
	l, before, after := &s.kept[i], s.rival(i, -1), s.rival(i, 1)
	return before != nil && after != nil && after.Farm()-before.Farm() <= longestStep(s.period) && (l.agrees(&before.Reading) || l.agrees(&after.Reading))
}

// hasTwin reports whether another session has the sample that stands for a change. That is the highest of those that saw it at once.
func (s *sensor) hasTwin(i int) bool {
	for _, direction := range [...]int{-1, 1} {
		for j := i + direction; s.areNear(i, j, s.sampledWithin) && s.lasts(j, j-direction); j += direction {
			if s.kept[j].Session > s.kept[i].Session && !s.isEcho(j) {
				return true
			}
		}
	}
	return s.isEcho(i)
}

// isEcho reports whether another session had the change well before, as when this one has only just connected.
func (s *sensor) isEcho(i int) bool {
	for j := i - 1; s.areNear(i, j, twinsWithin) && s.lasts(j, j+1); j-- {
		if s.kept[j].Session != s.kept[i].Session && !s.areNear(i, j, s.sampledWithin) {
			return true
		}
	}
	return false
}

// lasts reports whether two neighbouring changes have one value, and none was lost between them.
func (s *sensor) lasts(i, j int) bool {
	first, second := &s.kept[min(i, j)], &s.kept[max(i, j)]
	isLoss := func(n lastvalue.Notice) bool {
		return n.Kind == lastvalue.Lost && first.Farm() <= n.Time && n.Time <= second.Farm()
	}
	return first.agrees(&second.Reading) && !slices.ContainsFunc(s.value.Notices(), isLoss)
}

// rival looks in one direction from a periodic sample, for one of a higher session than all that have sent it.
func (s *sensor) rival(i, direction int) *logged {
	own := s.kept[i].Session
	for _, l := range s.resends[countThrough(s.resends, s.kept[i].Farm()-1):countThrough(s.resends, s.kept[i].Farm())] {
		own = max(own, l.Session)
	}
	for j := i + direction; s.areNear(i, j, longestStep(s.period)); j += direction {
		if s.kept[j].Session > own {
			return &s.kept[j]
		}
	}
	return nil
}

// areNear takes a sample's index, and another that need not be one.
func (s *sensor) areNear(i, j int, within sample.Time) bool {
	const neighbours = 16 // So that the work for a sample is bounded.
	return j >= 0 && j < len(s.kept) && max(i-j, j-i) <= neighbours && s.kept[max(i, j)].Farm()-s.kept[min(i, j)].Farm() <= within
}

// bearingOn returns the index of the first change that has a part in which one stands for another.
func (s *sensor) bearingOn(i int) int {
	if s.kept[i].Session == 0 || s.period != 0 {
		return i
	}
	for i > 0 && s.isSpare(i) {
		i--
	}
	for stands := i; s.areNear(stands, i-1, twinsWithin+s.sampledWithin); {
		if i--; !s.kept[i].agrees(&s.kept[stands].Reading) {
			break // That one parts it from any earlier sample which comes late.
		}
	}
	return i
}

// spares returns the shortest part of a span that holds all its spare samples. Fewer entries may have served those.
func (s *sensor) spares(span sample.Span) (hull sample.Span) {
	if !s.hasRivals {
		return hull
	}
	for i, end := s.within(span); i < end; i++ {
		if at := s.kept[i].at(); s.isSpare(i) {
			hull = hull.Hull(sample.Span{From: at - 1, To: at})
		}
	}
	return hull
}

// withoutSpares returns a sensor that is to be read only. It copies no sample unless one is spare.
func (s *sensor) withoutSpares() *sensor {
	if !s.hasRivals {
		return s
	}
	rest := &sensor{period: s.period, value: s.value, hasWill: s.hasWill, vague: s.vague, hurried: s.hurried}
	from := 0 // The first after the last spare one.
	for i := range s.kept {
		if s.isSpare(i) {
			rest.kept, from = append(slices.Grow(rest.kept, len(s.kept)-from), s.kept[from:i]...), i+1
		}
	}
	if from == 0 {
		rest.kept = slices.Clip(s.kept)
	} else {
		rest.kept = append(rest.kept, s.kept[from:]...)
	}
	return rest
}

// hasRivalsBehind reports whether readings from some time on may have changed which samples are spare up to a frontier.
func (g *group) hasRivalsBehind(from, frontier sample.Time) bool {
	for i := range g.sensors {
		s := &g.sensors[i]
		reach := from - max(longestStep(s.period), s.sampledWithin) - 1
		if !s.hasRivals || reach >= frontier {
			continue
		}
		near := s.kept[countThrough(s.kept, reach):]
		if len(near) > 0 && near[0].Farm() <= frontier && hasSeveralSessions(near) {
			return true
		}
	}
	return false
}
