package series

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// withoutBatched drops the changes that a batch has too. The upgrade from release 0.1.0 logs a sensor's last one in both forms.
func withoutBatched(changes, batched []sample.Point) []sample.Point {
	type said struct {
		time  sample.Time
		value uint64
	}
	if len(changes) == 0 {
		return changes
	}
	have := map[said]bool{}
	for _, p := range batched {
		have[said{p.Time, math.Float64bits(p.Value)}] = true
	}
	return slices.DeleteFunc(changes, func(p sample.Point) bool { return have[said{p.Time, math.Float64bits(p.Value)}] })
}
