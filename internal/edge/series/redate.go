package series

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A sample that is dated after its arrival shows only how fast its clock is at least. In a backlog, the oldest show
// least, or nothing, and edges that are out of touch each see something else. But a clock's error changes only
// by a step, which leaves a jump in its times. So all samples between two jumps should have one offset.

const (
	// A jump of over longestJump is a step of the clock, and never a pause in a backlog.
	// Nor do the two sides of a pause arrive further apart.
	longestJump = sample.Minute
	// leastJump is how much longer than its period a sensor's pause must be, to hide a step.
	leastJump = sample.Second
)

// dating is a sample's time, and the offset that it has and should have.
type dating struct {
	*Reading
	arrived, right sample.Time
	live           bool // Its run has kept pace with the clock, under its offset.
	// precedesStep says that its message goes back in time after it.
	precedesStep bool
}

// redateSensor works out the right offset for each of one sensor's samples.
func redateSensor(all []dating, shape Shape) {
	if !slices.ContainsFunc(all, func(d dating) bool { return d.Offset != all[0].Offset }) {
		return
	}
	slices.SortStableFunc(all, func(a, b dating) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.arrived, b.arrived)) })
	var next *dating // The first of the run after.
	for _, run := range slices.Backward(runsOf(all, shape)) {
		offset := offsetOf(run)
		if next != nil && carriesOn(&run[len(run)-1], offset, next, shape) {
			offset = next.right
		}
		live := liveOffsets(run)
		for i := range run {
			run[i].live = live[run[i].Offset]
			// A clock that drifts needs no jump, and what was heard live before that was dated rightly.
			// Its offset then grew by mostAhead or more. Offsets that are nearer are two edges' measurements.
			drifted := run[i].live && distance(run[i].Offset, offset) >= mostAhead
			if offset < 0 && !drifted {
				run[i].right = offset
			}
		}
		next = &run[0]
	}
	for i := 1; i < len(all); i++ {
		first, again := &all[i-1], &all[i]
		isResend := first.Time == again.Time && first.Quality == again.Quality && math.Float64bits(first.Value) == math.Float64bits(again.Value)
		putRight := again.Offset >= 0 && again.live
		if isResend && !putRight {
			again.right = first.right
		}
	}
}

func distance(a, b sample.Time) sample.Time { return max(a-b, b-a) }

// longestInRun is the longest pause that hides no step.
func longestInRun(period sample.Time) sample.Time { return period*3/2 + leastJump }

// runsOf splits a sensor's samples wherever its clock may have stepped.
func runsOf(all []dating, shape Shape) (runs [][]dating) {
	longest := longestInRun(shape.Period)
	if shape.OnChange {
		longest = 0
	}
	start := 0
	for i := 1; i <= len(all); i++ {
		if i == len(all) || all[i].Time-all[i-1].Time > longest {
			runs, start = append(runs, all[start:i]), i
		}
	}
	return runs
}

// offsetOf returns the offset of a run's newest sample, which those to come will share, unless the others disprove it.
func offsetOf(run []dating) sample.Time {
	newest := run[len(run)-1].Offset
	disproved := slices.ContainsFunc(run, func(d dating) bool { return d.Time+newest > d.arrived+mostAhead })
	if newest < 0 && !disproved {
		return newest
	}
	return slices.MinFunc(run, func(a, b dating) int { return cmp.Compare(a.Offset, b.Offset) }).Offset
}

// carriesOn reports whether a jump is a pause in the samples of one clock, given the offset that the earlier run has by itself.
func carriesOn(last *dating, offset sample.Time, next *dating, shape Shape) bool {
	if next.right >= offset || next.Time-last.Time > longestJump {
		return false
	}
	slack := mostAhead
	if shape.OnChange {
		slack = 0 // No offset may put a change before one that it followed.
	}
	tooShortForStep := last.Time+offset > next.Time+next.right+slack
	cameTogether := offset < 0 && distance(last.arrived, next.arrived) <= longestJump
	return tooShortForStep || cameTogether
}

// slotLength is that of the slots of time in which arrivals are compared.
const slotLength = 5 * sample.Second

// slotLag is the least lag of what arrived in one slot, and how far the source's times had come by its end.
type slotLag struct{ number, lag, reached sample.Time }

// keepsPace takes slots by rising number. It returns the last from which their source has kept pace with the clock, as a backlog doesn't.
func keepsPace(slots []slotLag) (from slotLag, found bool) {
	for i, earlier := range slices.Backward(slots) {
		for _, later := range slots[i+1 : min(i+3, len(slots))] {
			if later.number > earlier.number+1 && distance(earlier.lag, later.lag) <= gainsNothing {
				return earlier, true
			}
		}
	}
	return slotLag{}, false
}

// liveOffsets returns those with which the source has kept pace with the clock.
func liveOffsets(all []dating) map[sample.Time]bool {
	type slot struct{ offset, number sample.Time }
	lags := map[slot]sample.Time{}            // The least.
	greatest := map[sample.Time]sample.Time{} // The error that was known in each slot.
	for _, d := range all {
		greatest[d.arrived/slotLength] = min(greatest[d.arrived/slotLength], d.Offset)
	}
	for _, d := range all {
		in, lag := slot{d.Offset, d.arrived / slotLength}, d.arrived-d.Time
		if greatest[in.number] <= d.Offset-mostAhead {
			continue // It came beside samples that prove its offset too small.
		}
		if least, ok := lags[in]; !ok || lag < least {
			lags[in] = lag
		}
	}
	byOffset := map[sample.Time][]slotLag{}
	for _, in := range slices.SortedFunc(maps.Keys(lags), func(a, b slot) int { return cmp.Compare(a.number, b.number) }) {
		byOffset[in.offset] = append(byOffset[in.offset], slotLag{number: in.number, lag: lags[in]})
	}
	live := map[sample.Time]bool{}
	for offset, slots := range byOffset {
		_, live[offset] = keepsPace(slots)
	}
	return live
}
