package series

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Timely is how far from its time a sample may arrive, and still count as heard at that time.
// One that comes later is heard at its arrival, and one that comes sooner Timely after that.
const Timely = 250 * sample.Millisecond

// timelyFor returns the times that are timely for an arrival.
func timelyFor(arrived sample.Time) sample.Span {
	return sample.Span{From: arrived - Timely - 1, To: arrived + Timely}
}

// heardAt returns when a sample counts as heard.
func heardAt(t, arrived sample.Time) sample.Time {
	if t < arrived-Timely {
		return arrived
	}
	return min(t, arrived+Timely)
}

// isHeard reports whether a sample shows that its source is alive. A broker's replay may be a dead one's.
func (r *Reading) isHeard() bool { return r.Guess != IsNew }

// isTimely reports whether all the times of a span are.
func isTimely(span sample.Span, arrived sample.Time) bool {
	timely := timelyFor(arrived)
	return timely.From <= span.From && span.To <= timely.To
}

// mayBeHeardIn reports whether a span may have the hearing of an entry's samples that are not timely.
func mayBeHeardIn(e *log.Entry, span sample.Span) bool {
	return span.Has(e.Arrived) || span.Has(e.Arrived+Timely) && e.Span.To > e.Arrived+Timely
}

// untimely is the times at which one sensor's samples were heard that were not timely. A feed that is behind has
// all of those beyond its frontier, and is read at every beat. So no read may go through them all.
type untimely struct {
	times      []sample.Time
	isShuffled bool
}

func (a *untimely) add(at sample.Time) {
	if n := len(a.times); n == 0 || a.times[n-1] != at {
		a.isShuffled = a.isShuffled || n > 0 && at < a.times[n-1]
		a.times = append(a.times, at)
	}
}

// through puts them in order, and counts those up to some time.
func (a *untimely) through(t sample.Time) int {
	if a.isShuffled {
		slices.Sort(a.times)
		a.isShuffled = false
	}
	return sort.Search(len(a.times), func(i int) bool { return a.times[i] > t })
}

func (a *untimely) within(span sample.Span) []sample.Time {
	return a.times[a.through(span.From):a.through(max(span.From, span.To))]
}

func (a *untimely) forget(through sample.Time) {
	if a.times = a.times[a.through(through):]; len(a.times) == 0 {
		a.times = nil
	}
}

func (g *group) hearUntimely(sensor int, at sample.Time) {
	if sensor >= g.shape.Sensors {
		return
	}
	if g.untimely == nil {
		g.untimely = make([]untimely, g.shape.Sensors)
	}
	g.untimely[sensor].add(at)
}

func (g *group) hearUntimelyBatch(b *batch) {
	if !isTimely(b.span, b.arrived) {
		eachUntimely(b.runs, b.arrived, g.hearUntimely)
	}
}

// passedIn returns the group's hearings, if those of a span may be of entries that the chain was not given.
func (f *Feed) passedIn(span sample.Span) []untimely {
	if f.passedAt <= span.From {
		return nil
	}
	return f.group.untimely
}

// anyUntimely reports whether a sample that was not timely was heard in a span, or a batch may have had one for it.
func (g *group) anyUntimely(span sample.Span) bool {
	for sensor := range g.untimely {
		if len(g.untimely[sensor].within(span)) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(g.batches, func(b batch) bool {
		part := b.span.Clip(span)
		return !part.Empty() && !isTimely(part, b.arrived)
	})
}

// heardAsSent is a quick test that is true of most spans of periodic field samples: each was heard at the time at which it is served.
func (g *group) heardAsSent(span sample.Span) bool {
	if g.shape.OnChange || len(g.batches) > 0 || g.anyUntimely(span) {
		return false
	}
	for i := range g.sensors {
		s := &g.sensors[i]
		end := countThrough(s.kept, span.To)
		for j := s.servedThrough(span.From); j < end; j++ {
			if l := &s.kept[j]; l.nudge != 0 || s.hasRivals || !l.isHeard() || !timelyFor(l.arrived).Has(l.Farm()) {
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
	for sensor := range g.untimely {
		for _, t := range g.untimely[sensor].within(span) {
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

// batchHearings is hearings for a group that has only batches, and returns them as runs.
func (g *group) batchHearings(span sample.Span) []byte {
	size := 0
	for i := range g.batches {
		size += len(g.batches[i].runs)
	}
	own := roomFor(size / usualSize)
	defer own.leave()
	own.timely = slices.Grow(own.timely[:0], g.shape.Sensors)[:g.shape.Sensors]
	heard := own.timely
	for sensor := range heard {
		heard[sensor] = heard[sensor][:0]
	}
	for i := range g.batches {
		within := span.Clip(timelyFor(g.batches[i].arrived))
		if within.Clip(g.batches[i].span).Empty() {
			continue
		}
		for r := range sample.Runs(g.batches[i].runs) {
			timely := r.Clip(within)
			for sensor := r.First; sensor < min(r.First+r.Sensors, len(heard)); sensor++ {
				for row := range timely.Count {
					heard[sensor] = append(heard[sensor], timely.Time(row))
				}
			}
		}
	}
	own.heard.reset()
	for sensor := range heard {
		if g.untimely != nil {
			heard[sensor] = append(heard[sensor], g.untimely[sensor].within(span)...)
		}
		own.heard.endHearings(heard[sensor])
	}
	return own.heard.encodeHearings(g.shape.Kind, own)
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
	kept := s.kept[countThrough(s.kept, span.From):countThrough(s.kept, span.To)]
	for i := range kept {
		if l := s.firstCopy(&kept[i]); l.isHeard() && timelyFor(l.arrived).Has(l.Farm()) {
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
