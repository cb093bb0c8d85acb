package ontrends

import (
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
)

// size is how large the numbers behind a value are. Rows are float32s, so none is exact.
func (l *Line) size(at int) float64 {
	if l.sizes == nil {
		return math.Abs(l.Values[at])
	}
	return float64(l.sizes[at])
}

// snap returns a limit if a value is within rounding of that, and else the value.
func (l *Line) snap(at int, limit float64) float64 {
	if stage.IsAt(l.Values[at], limit, l.size(at)) {
		return limit
	}
	return l.Values[at]
}

// keepSizes comes before a step that subtracts in place, and growSizes after it.
func keepSizes(lines []Line) {
	for i := range lines {
		if l := &lines[i]; l.sizes == nil {
			l.sizes = make([]float32, len(l.Values))
			for at, v := range l.Values {
				l.sizes[at] = float32(math.Abs(v))
			}
		}
	}
}

func growSizes(s *plan.Step, lines []Line) {
	for _, l := range lines {
		for at, v := range l.Values {
			l.sizes[at] = float32(stage.SizeAfter(s, math.Abs(v), float64(l.sizes[at])))
		}
	}
}

// merged returns the line that a step makes of some members. Its values may replace theirs.
func merged(s *plan.Step, members []Line, values func() []float64) Line {
	if members[0].sizes == nil && !s.Cancels() {
		return Line{Values: values()}
	}
	sizes := make([]float32, len(members[0].Values))
	for at := range sizes {
		size := math.NaN()
		for i := range members {
			if isKnown(members[i].Values[at]) {
				size = stage.AddSize(s, size, members[i].size(at))
			}
		}
		sizes[at] = float32(size)
	}
	l := Line{Values: values(), sizes: sizes}
	growSizes(s, []Line{l})
	return l
}
