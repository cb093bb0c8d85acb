package series

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// said is what makes two reports one change.
type said struct {
	time  sample.Time
	value uint64
}

func saidBy(p sample.Point) said { return said{p.Time, math.Float64bits(p.Value)} }

// withoutRetold drops the changes that an earlier run of their gateway has reported. One that polls sends the last again when it starts.
// It takes them in order of arrival.
func withoutRetold(batched []sample.Point) []sample.Point {
	if !slices.ContainsFunc(batched, func(p sample.Point) bool { return p.Incarnation != batched[0].Incarnation }) {
		return batched
	}
	first := map[said]sample.Point{}
	for _, p := range slices.Backward(batched) {
		first[saidBy(p)] = p
	}
	return slices.DeleteFunc(batched, func(p sample.Point) bool {
		earlier := first[saidBy(p)]
		return p.Incarnation != earlier.Incarnation && p.Quality == earlier.Quality
	})
}

// withoutBatched drops the changes that a batch has too. The upgrade from release 0.1.0 logs a sensor's last one in both forms.
func withoutBatched(changes, batched []sample.Point) []sample.Point {
	if len(changes) == 0 {
		return changes
	}
	have := map[said]bool{}
	for _, p := range batched {
		have[saidBy(p)] = true
	}
	return slices.DeleteFunc(changes, func(p sample.Point) bool { return have[saidBy(p)] })
}
