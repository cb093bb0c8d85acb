package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// A feed of switches is moved on some twenty times a second, and nearly always has nothing to give: no value has changed, and their
// signs of life go on. A still group knows that without a look at its sensors. It reads them only where their values are restated.

// still is what a feed's group has found of all times after from. Anything but a sign of life ends it.
type still struct {
	isTried, isFound bool
	from             sample.Time
	values           lastvalue.Still
	// These are what changesWhole needs of its sensors.
	changed sample.Time
	reaches []reach
}

func (g *group) endStill() { g.still.isTried = false }

// isStill reports whether it is from its feed's frontier on.
func (g *group) isStill(frontier sample.Time) bool {
	st := &g.still
	if !g.shape.OnChange || g.sensors == nil || len(g.batches) > 0 {
		return false
	}
	if !st.isTried || !st.values.Holds() {
		st.isTried, st.isFound = true, g.findStill(frontier)
	}
	return st.isFound && st.from <= frontier
}

func (g *group) findStill(from sample.Time) bool {
	st := &g.still
	st.from, st.changed, st.reaches = from, 0, st.reaches[:0]
	st.values.Begin(from, &g.origins)
	for i := range g.sensors {
		s, last := &g.sensors[i], len(g.sensors[i].kept)-1
		if last < 0 || s.settled <= last || s.hasWill || s.hasFailures || s.hasRivals || s.kept[last].at() > from {
			return false
		}
		change := s.kept[last].change()
		if !st.values.Take(&s.value, change, s.tiedWith(last)) {
			return false
		}
		own, isWatched := g.watchOf(change, from+1)
		if !isWatched {
			own.ahead = aheadBy(change.Dated, change.Arrived)
		}
		if st.changed = max(st.changed, change.At); !slices.Contains(st.reaches, own) {
			st.reaches = append(st.reaches, own)
		}
	}
	rest := sample.Span{From: from, To: sample.Forever}
	return len(g.timings(rest))+len(g.statuses(rest)) == 0
}

// hasNothing reports whether a still group has no sample, hearing, hole or caveat in a span.
func (g *group) hasNothing(span sample.Span) bool {
	return span.From/column.RestateEvery == span.To/column.RestateEvery && g.still.values.IsKnown(span) && !g.anyUntimely(span)
}

// reach is how far one sensor's gateway has come: by the clock of its signs of life or, with none, by the farm's.
type reach struct {
	clock *clock
	ahead sample.Time
}

// watchOf returns the reach of the signs of life by which a change goes at a time, if there are any.
func (g *group) watchOf(c *lastvalue.Change, t sample.Time) (_ reach, isWatched bool) {
	origin, isWatched := g.origins.Watching(c, t)
	if !isWatched {
		return reach{}, false
	}
	return reach{clock: g.clockOf(origin)}, true
}

// at takes how far changes have come that no signs follow.
func (r reach) at(unfollowed sample.Time) sample.Time {
	if r.clock == nil {
		return unfollowed + r.ahead
	}
	return min(r.clock.newest, unfollowed+r.clock.ahead)
}
