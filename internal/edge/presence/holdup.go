package presence

import (
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// promptAfter is the beats for which no peer must lag, for a holdup to be over.
const promptAfter = 3

// holdup follows an edge's own waits for its peers. What work took during one says nothing of what it will take afterwards.
type holdup struct {
	isOn   bool
	prompt int // Beats in a row.
	ended  sample.Time
}

func (h *holdup) step(now sample.Time, own Pace) {
	var longest time.Duration
	for _, trip := range own.Trips {
		longest = max(longest, trip)
	}
	if h.prompt++; longest >= lagsFrom {
		h.isOn, h.prompt = h.isOn || longest >= lateFrom, 0
	}
	if h.isOn && h.prompt >= promptAfter {
		h.isOn, h.ended = false, now
	}
}
