package assemble

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// told is what the farm has said of a group's silences. It has every sample's time, where a summary has only some.
type told struct {
	gaps   sample.Spans // Of all the sensors.
	paused sample.Spans // Of some of them.
	// silent and steps are what the notes that name the lane say.
	silent sample.Spans
	steps  []sample.Span
	// stepped is where a batch gateway has seen its clock step forward.
	stepped sample.Spans
	// judged is where the farm has noted the declared rate, as one does that also notes each short silence.
	judged sample.Spans
	// untimed is where samples are dated by their arrival. The farm notes no short silence there.
	untimed sample.Spans
	// lacksNumbers says that some of its samples have none.
	lacksNumbers bool
}

func (t *Track) told() *told {
	all := &told{paused: t.paused}
	for _, g := range t.gaps {
		all.gaps = all.gaps.Add(g.Span)
	}
	for _, l := range t.lanes {
		all.lacksNumbers = all.lacksNumbers || len(l.Stretches) > 0 && unnumbered(l.Stretches[0].Incarnation)
	}
	for _, spans := range t.periods {
		all.judged = all.judged.Union(spans)
	}
	for _, c := range t.caveats.times {
		if c.Timing == records.Stepped {
			all.stepped = all.stepped.Add(c.Span)
		}
		if c.Timing == records.Arrival {
			all.untimed = all.untimed.Add(c.Span)
		}
	}
	return all
}

// isExcused reports whether a pause before stretch i is no loss, though it is long.
func (c *checker) isExcused(i int, last, next *stretch, pause sample.Span, told *told) bool {
	if told.silent.Meets(pause) || c.isNoted(last, next, pause, told.paused) {
		return false
	}
	if c.isLeap(last, next, pause, told.stepped) || c.endsInOneStep(last, next, pause, told.steps) {
		return true
	}
	isUnnoted := last != nil && next != nil && c.mayBeJitter(i) && told.judged.Covers(pause)
	return c.madeUp(i, pause) || isUnnoted && (!told.untimed.Meets(sample.Span{From: last.End, To: next.Start}) || c.isBesideShortSteps(i))
}

// isBesideShortSteps reports whether those on either side of the step up to stretch i leave no room in it for a lost sample.
func (c *checker) isBesideShortSteps(i int) bool {
	last, next := &c.list[i-1], &c.list[i]
	before, after := c.stepBefore(i), next.Min
	if next.Count == 1 && i+1 < len(c.list) {
		after = c.list[i+1].Start - next.End
	}
	return min(before, c.usual)+next.Start-last.End+min(after, c.usual) <= c.usual*7/2
}

// isLeap reports whether a pause would be none, but for the time in it that its clock may have stepped over.
func (c *checker) isLeap(last, next *stretch, pause sample.Span, stepped sample.Spans) bool {
	leap := min(stepped.Clip(pause).Len(), longestLeap)
	runsOn := last == nil || next == nil || last.followedBy(next)
	return leap > 0 && runsOn && pause.Len()-leap <= max(c.due(last), c.due(next))
}

// endsInOneStep reports whether a pause at the edge of what has arrived is part of an ordinary step, to a sample beyond that edge.
func (c *checker) endsInOneStep(last, next *stretch, pause sample.Span, steps []sample.Span) bool {
	return slices.ContainsFunc(steps, func(step sample.Span) bool {
		isOwn := last == nil && next != nil && step.To == next.Start || next == nil && last != nil && step.From == last.End
		return isOwn && pause.Clip(step) == pause && step.Len() <= c.usual*3/2
	})
}

// isNoted reports whether the farm has found a silence in a pause. A long one may be another sensor's,
// unless it begins or ends at a known distance from this one's sample.
func (c *checker) isNoted(last, next *stretch, pause sample.Span, notes sample.Spans) bool {
	middle := pause.From + pause.Len()/2
	i := sort.Search(len(notes), func(i int) bool { return notes[i].To >= middle })
	if i == len(notes) || !notes[i].Has(middle) {
		return false
	}
	note, clearance := notes[i], sample.Clearance(c.period)
	isOwn := last != nil && last.End+clearance == note.From || next != nil && next.Start-clearance == note.To
	return isOwn || note.Len() <= jitterSpacings*c.usual
}

// mayBeJitter reports whether the step up to stretch i could be that from an early sample to a late one,
// and is long enough for the farm to have noted it otherwise.
func (c *checker) mayBeJitter(i int) bool {
	last, next := &c.list[i-1], &c.list[i]
	if c.onChange || !unnumbered(last.Incarnation) || !last.joins(next) {
		return false
	}
	if sample.IsRoundedUp(last.sourceOfLast(), next.Start-next.Offset, c.period) {
		return true
	}
	if step := next.Start - last.End; c.exact || step > c.usual*7/4 || step <= 2*sample.Clearance(c.period) {
		return false
	}
	// The step up to an early sample is short. After a long one, the sensor has slowed.
	before := c.stepBefore(i)
	return before <= c.usual*5/4 || before > c.usual*7/4
}

// stepBefore returns the least that the last step before the one up to stretch i can be.
func (c *checker) stepBefore(i int) sample.Time {
	if last := &c.list[i-1]; last.Count == 1 && i > 1 {
		return last.Start - c.list[i-2].End
	}
	return c.list[i-1].Min
}
