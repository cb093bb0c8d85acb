package series

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// Timely is how long after its time a sample may arrive, and still count as heard at that time.
// Otherwise it is heard at its arrival.
const Timely = 250 * sample.Millisecond

// timelyFor returns the times that are timely for an arrival.
func timelyFor(arrived sample.Time) sample.Span {
	return sample.Span{From: arrived - Timely - 1, To: sample.Forever}
}

// lateArrivals is the times at which one sensor's samples arrived that were not timely. A feed that is behind has
// all of those beyond its frontier, and is read at every beat. So no read may go through them all.
type lateArrivals struct {
	times      []sample.Time
	isShuffled bool
}

func (a *lateArrivals) add(arrived sample.Time) {
	if n := len(a.times); n == 0 || a.times[n-1] != arrived {
		a.isShuffled = a.isShuffled || n > 0 && arrived < a.times[n-1]
		a.times = append(a.times, arrived)
	}
}

// through puts them in order, and counts those up to some time.
func (a *lateArrivals) through(t sample.Time) int {
	if a.isShuffled {
		slices.Sort(a.times)
		a.isShuffled = false
	}
	return sort.Search(len(a.times), func(i int) bool { return a.times[i] > t })
}

func (a *lateArrivals) within(span sample.Span) []sample.Time {
	return a.times[a.through(span.From):a.through(max(span.From, span.To))]
}

func (a *lateArrivals) forget(through sample.Time) {
	if a.times = a.times[a.through(through):]; len(a.times) == 0 {
		a.times = nil
	}
}

func (g *group) hearLate(sensor int, arrived sample.Time) {
	if sensor >= g.shape.Sensors {
		return
	}
	if g.late == nil {
		g.late = make([]lateArrivals, g.shape.Sensors)
	}
	g.late[sensor].add(arrived)
}

func (g *group) hearLateBatch(b *batch) {
	timely := timelyFor(b.arrived)
	if b.span.From >= timely.From {
		return
	}
	for r := range sample.Runs(b.runs) {
		for s := r.First; s < r.First+r.Sensors && !timely.Has(r.Start); s++ {
			g.hearLate(s, b.arrived)
		}
	}
}

// anyLate reports whether a late sample arrived in a span, or a batch may have had one for it.
func (g *group) anyLate(span sample.Span) bool {
	for sensor := range g.late {
		if len(g.late[sensor].within(span)) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(g.batches, func(b batch) bool {
		part := b.span.Clip(span)
		return !part.Empty() && part.From < timelyFor(b.arrived).From
	})
}

// heardAsSent is a quick test that is true of most spans of periodic field samples: each was heard at the time at which it is served.
func (g *group) heardAsSent(span sample.Span) bool {
	if g.shape.OnChange || len(g.batches) > 0 || g.anyLate(span) {
		return false
	}
	for i := range g.sensors {
		s := &g.sensors[i]
		end := countThrough(s.kept, span.To)
		for j := s.servedThrough(span.From); j < end; j++ {
			if l := &s.kept[j]; l.nudge != 0 || s.hasRivals || !timelyFor(l.arrived).Has(l.Farm()) {
				return false
			}
		}
	}
	return true
}

// hearings returns a point for each time in a span at which each sensor was heard from.
func (g *group) hearings(span sample.Span) [][]sample.Point {
	heard := make([][]sample.Point, g.shape.Sensors)
	hear := func(sensor int, t sample.Time) {
		if sensor < len(heard) && span.Has(t) {
			heard[sensor] = append(heard[sensor], hearing(t))
		}
	}
	for sensor := range g.late {
		for _, t := range g.late[sensor].within(span) {
			hear(sensor, t)
		}
	}
	for _, b := range g.batches {
		for r := range sample.Runs(b.runs) {
			timely := r.Clip(span.Clip(timelyFor(b.arrived)))
			for cell := range timely.Count * r.Sensors {
				hear(r.First+cell%r.Sensors, timely.Time(cell/r.Sensors))
			}
		}
	}
	for i := range g.sensors {
		heard[i] = append(heard[i], g.fieldHearings(&g.sensors[i], span)...)
	}
	return inOrder(heard)
}

func hearing(t sample.Time) sample.Point {
	return sample.Point{Time: t, Incarnation: sample.Unnumbered}
}

// inOrder sorts each sensor's hearings, and keeps one for each time.
func inOrder(heard [][]sample.Point) [][]sample.Point {
	for i := range heard {
		slices.SortFunc(heard[i], func(a, b sample.Point) int {
			return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Quality, b.Quality))
		})
		heard[i] = slices.CompactFunc(heard[i], func(a, b sample.Point) bool { return a.Time == b.Time })
	}
	return heard
}

// fieldHearings returns the times of a sensor's timely samples, and those at which its value is
// restated for a gateway that was being heard.
func (g *group) fieldHearings(s *sensor, span sample.Span) (heard []sample.Point) {
	for _, l := range s.kept[countThrough(s.kept, span.From):countThrough(s.kept, span.To)] {
		if timelyFor(l.arrived).Has(l.Farm()) {
			heard = append(heard, hearing(l.Farm()))
		}
	}
	if !g.shape.OnChange {
		return heard
	}
	return g.appendRestatedHearings(heard, s, span)
}

// isHeardAsServed reports whether a sensor's samples can stand for its hearings.
func isHeardAsServed(points, hearings []sample.Point) bool {
	return slices.EqualFunc(points, hearings, func(p, h sample.Point) bool { return p.Time == h.Time && h.Quality == 0 })
}
