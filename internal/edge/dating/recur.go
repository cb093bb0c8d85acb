package dating

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// Changing values that match an earlier run's usually prove a resend. But a state that chatters, or a counter that wraps,
// matches by itself if its cycle divides the clock's step. Such a sensor shows no more than a steady one.

// history is a sensor's samples.
type history struct {
	samples []Sample
	// Once asked for, byStamp has the first with each stamp, and changes their values.
	byStamp []Sample
	changes []uint64
}

// recurs reports whether the sensor has more than once gone through the values that it first had from one stamp to another.
func (h *history) recurs(first, last sample.Time) bool {
	const enough = 16
	if h.byStamp == nil {
		h.byStamp = slices.SortedStableFunc(slices.Values(h.samples), func(a, b Sample) int { return cmp.Compare(a.Stamp, b.Stamp) })
		h.byStamp = slices.CompactFunc(h.byStamp, func(a, b Sample) bool { return a.Stamp == b.Stamp })
		h.changes = changesOf(h.byStamp)
	}
	placeOf := func(stamp sample.Time) int {
		return sort.Search(len(h.byStamp), func(i int) bool { return h.byStamp[i].Stamp >= stamp })
	}
	values, times := changesOf(h.byStamp[placeOf(first):placeOf(last+1)]), 0
	values = values[:min(len(values), enough)]
	for i := 0; i+len(values) <= len(h.changes) && times < 2; i++ {
		if slices.Equal(h.changes[i:i+len(values)], values) {
			times++
		}
	}
	return times == 2
}

// isUnique reports whether neither half of some samples recurs. A second run does not match that much by chance.
func (h *history) isUnique(samples []Sample) bool {
	first, middle, last := samples[0].Stamp, samples[len(samples)/2].Stamp, samples[len(samples)-1].Stamp
	return len(changesOf(samples)) > leastChanges && !h.recurs(first, middle-1) && !h.recurs(middle, last)
}

// endOfCopy returns how far the repeats between two places follow their originals, which begin at a third. One beyond may be another run's twin.
func endOfCopy(samples []Sample, from, to, original int, step sample.Time) int {
	for i := from + 1; i < to; i++ {
		original++
		isOfNextMessage := samples[original].Arrived != samples[original-1].Arrived
		if samples[original].saying() != samples[i].saying() || isOfNextMessage && lieAmongOthers(samples, i, original, step) {
			return i
		}
	}
	return to
}

// changesOf returns their values, leaving out each that is the same as the one before.
func changesOf(samples []Sample) []uint64 {
	values := make([]uint64, len(samples))
	for i := range samples {
		values[i] = samples[i].Says
	}
	return slices.Compact(values)
}
