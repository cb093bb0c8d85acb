package simulation

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
)

// A story's anomaly can happen to give a usual mark for "no value". The farm must then keep it as bad.
// This follows docs/catalogue.md, and shares nothing with the farm's own test for a mark.

var usualMarks = []float64{-999, -9999, -99999, -999999, -0x8000, 0x8000, 0x7FFF, 0xFFFF}

func (x *reading) isMark() bool {
	kind, v := x.sensor.kind, float64(x.value)
	if margin := (kind.Max - kind.Min) / 10; margin <= 0 || kind.Min-margin <= v && v <= kind.Max+margin {
		return false
	}
	return slices.ContainsFunc(usualMarks, func(mark float64) bool {
		isScaledBy := func(scale float64) bool { return math.Abs(v/(mark*scale)-1) <= 0x1p-22 } // Two roundings of a float32.
		return slices.ContainsFunc([]float64{1, 0.1, 0.01, 0.001}, isScaledBy)
	})
}

// keptQuality is the one that the farm must give it.
func (x *reading) keptQuality() uint8 {
	if x.quality == 0 && x.isMark() {
		return api.Bad
	}
	return x.quality
}
