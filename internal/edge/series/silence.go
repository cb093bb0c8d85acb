package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Silence is where some adjacent sensors have no sample though one was due, or no known value.
type Silence struct {
	First, Count int
	Spans        sample.Spans
}

// appendSilence takes one sensor's gaps, after those of the sensors before it.
func appendSilence(list []Silence, sensor int, gaps sample.Spans) []Silence {
	if len(gaps) == 0 {
		return list
	}
	if n := len(list) - 1; n >= 0 && list[n].First+list[n].Count == sensor && slices.Equal(list[n].Spans, gaps) {
		list[n].Count++
		return list
	}
	return append(list, Silence{First: sensor, Count: 1, Spans: slices.Clip(gaps)})
}
