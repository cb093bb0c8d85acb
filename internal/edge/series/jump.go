package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A source is live once it has gained no more than gainsNothing on the clock for liveAfter.
	gainsNothing, liveAfter = 500 * sample.Millisecond, 3 * sample.Second
	// After a backlog last moved on, alerts wait alertsWait for its end. Snapshots have a deadline, so they wait
	// only recordsWait, and longestHold in all.
	alertsWait, recordsWait, longestHold = sample.Minute, 5 * sample.Second, 2 * sample.Minute
)

// Jump watches a group's field entries as they arrive. A Correction moves only samples that follow a jump in their
// times, and that were not heard live, so only those can be misdated.
type Jump struct {
	// Hole is the jump. Alerts wait until Until for live samples, and snapshots until HeldUntil. Both are zero once those have come.
	Hole             sample.Span
	Until, HeldUntil sample.Time

	newest   sample.Time
	unfilled sample.Spans // Of Hole, and of the jumps since.
	seen     sample.Time  // When Hole was.
	// least is the least lag since the jump, and the source has kept near that from steady on.
	least, steady sample.Time
}

// Jump starts a watch from what a feed has had.
func (f *Feed) Jump() *Jump { return &Jump{newest: f.clock.newest} }

// Add takes an entry of the group's kind. isFast says that some clock of the turbine has been,
// and mayMove that a Correction is due, or under way.
func (j *Jump) Add(e *log.Entry, shape Shape, now sample.Time, isFast, mayMove bool) {
	isAwaited, lag := now < j.Until, e.Arrived-e.Span.To
	switch {
	case e.Form != log.Field || e.Flags != 0 && e.Flags&log.Void == 0:
		return
	case e.Flags != 0:
		if isAwaited {
			j.moveOn(now)
		}
		return
	case e.Span.To <= j.newest:
		j.fill(e, shape, now, isFast, mayMove)
		return
	case j.newest == 0 && lag > mostAhead || j.newest != 0 && e.Span.From-j.newest > shape.longestPause():
		hole := sample.Span{From: max(j.newest, e.Span.From-sample.Hour), To: e.Span.From}
		if !isAwaited {
			j.Hole, j.seen, j.unfilled = hole, now, nil
		}
		j.unfilled, j.least = append(j.unfilled[max(0, len(j.unfilled)-mostJumps):], hole), lag
		j.moveOn(now)
	case !isAwaited:
	case lag < j.least-gainsNothing:
		j.least = lag
		j.moveOn(now)
	case lag > j.least+mostAhead || mayMove:
		j.steady = now
	case now-j.steady >= liveAfter:
		j.Until, j.HeldUntil = 0, 0
	}
	j.newest = e.Span.To
}

// mostJumps bounds what is remembered of a source that is never live.
const mostJumps = 64

// fill takes an entry that comes out of order. If it leaves no jump, the source's times were unbroken after all.
func (j *Jump) fill(e *log.Entry, shape Shape, now sample.Time, isFast, mayMove bool) {
	if !j.unfilled.Meets(e.Span) {
		return
	}
	j.unfilled = slices.DeleteFunc(j.unfilled.Minus(sample.Spans{e.Span}), func(s sample.Span) bool { return s.Len() <= shape.longestPause() })
	isCopy := now-e.Arrived > sample.Second // A Correction's, whose voids are still to come.
	switch {
	case len(j.unfilled) == 0 && !mayMove && !isCopy:
		j.Until, j.HeldUntil = 0, 0
	case isFast:
		j.moveOn(now)
	}
}

func (j *Jump) moveOn(now sample.Time) {
	j.steady, j.Until, j.HeldUntil = now, now+alertsWait, min(now+recordsWait, j.seen+longestHold)
}

// longestPause is the longest between a live source's entries: its samples, or its signs of life.
func (shape Shape) longestPause() sample.Time {
	if shape.OnChange {
		return AliveGap
	}
	return shape.reach()
}
