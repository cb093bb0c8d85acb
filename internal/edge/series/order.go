package series

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Reports with one time may come in another order than they were given out. A message's own time settles that for a backlog.
// A date from signs of life can be AliveGap out, and one that is on time may be from a clock that has just stepped.
// Where such dates speak against the arrivals, the arrivals count, and the sensor is unsure.

// given returns when a report's source gave it out, by that source's clock if it is dated.
func (l *logged) given() (_ sample.Time, isDated bool) {
	if after, isDated := l.Sent(); isDated {
		return l.Farm() + after, true
	}
	return l.came(), false
}

// precedes reports whether their messages' own times show that a report was given out before another.
func (l *logged) precedes(other *logged) bool {
	const exact = lastvalue.Dated | lastvalue.ByMessage
	own, _ := l.given()
	others, _ := other.given()
	return l.Traits&other.Traits&exact == exact && own < others
}

// findRivals takes the reports of one time, in the order in which they count.
func findRivals(run []repeat) {
	var latest [2]*logged // Of the good ones so far, and of the failures.
	for i := range run {
		one, side := &run[i], min(run[i].Quality, 1)
		own, isDated := one.given()
		if other := latest[1-side]; other != nil && isDated {
			_, isDelayed := one.delay()
			if others, isAlsoDated := other.given(); own < others && (isAlsoDated || isDelayed && !other.mayHead(one.logged)) {
				one.rival = other
			}
		}
		if latest[side] == nil {
			latest[side] = one.logged
		} else if before, _ := latest[side].given(); before < own {
			latest[side] = one.logged
		}
	}
}

// unordered returns the times at which the last report may not be the one that counts.
func (r *retiming) unordered() (spans sample.Spans) {
	until := map[sample.Time]sample.Time{} // By the reports' own time: when the next counts that has no rival.
	for i := len(r.repeats) - 1; i >= 0; i-- {
		one := &r.repeats[i]
		if one.rival == nil {
			until[one.Farm()] = one.at
			continue
		}
		span := sample.Span{From: min(one.came(), one.rival.came()) - 1, To: sample.Forever}
		if next, ok := until[one.Farm()]; ok {
			span.To = next - 1
		}
		if n := countThrough(r.dated, one.Farm()); n < len(r.dated) && !r.dated[n].isWill() {
			span.To = min(span.To, r.dated[n].Farm()-1)
		}
		spans = spans.Add(span)
	}
	return spans
}

// isHurriedBy reports whether nothing dates a failure, and its return has come as soon after it as a backlog's would.
func (one *repeat) isHurriedBy(next repeat) bool {
	_, isDated := one.Sent()
	isReturn := next.Quality == 0 && next.Farm() == one.Farm()
	return !isDated && isReturn && one.arrived-one.Farm() > records.OnTime && next.arrived-one.arrived <= records.OnTime
}

// provesHistory reports whether a failure's edge has logged it again, on seeing that it was a backlog's.
func (r *retiming) provesHistory(one repeat) bool {
	near := r.repeats[sort.Search(len(r.repeats), func(i int) bool { return r.repeats[i].at >= one.arrived }):]
	near = near[:lengthOf(near, func(next *repeat) bool { return next.at-one.arrived <= records.OnTime })]
	return slices.ContainsFunc(near, func(again repeat) bool {
		return again.isVague && again.Farm() == one.Farm() && again.says() == one.says()
	})
}

// vagueFor returns where a served change may have failed already.
func (s *sensor) vagueFor(i int, lives *lastvalue.Lives) sample.Spans {
	if len(s.hurried) == 0 {
		return s.vague
	}
	return s.vague.Union(slices.DeleteFunc(slices.Clone(s.hurried), func(good sample.Span) bool {
		_, isWatched := lives.Watching(s.kept[i].change(), good.To)
		return isWatched
	}))
}
