package assemble

import (
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// A sensor's samples of one time are served a nanosecond apart, and all but the first are Stepped. A lane is checked
// without those, so a pause that follows them seems to begin at the first. Any offset moves them all alike.

const roundedWords = "The sensor's samples share their times, as when those are rounded to seconds, so none lies here. It may have lost some, or none. Send milliseconds."

// afterTies has each hole begin after the samples that share the time before it. It takes a lane's Stepped stretches, in order.
func afterTies(holes []Hole, stepped []stretch) []Hole {
	for i := range holes {
		h := &holes[i]
		end := endOfTies(stepped, h.Span)
		if end == h.Span.From || !isSilence(*h) {
			continue
		}
		if h.Span.Len() < sample.Second {
			h.Detail = roundedWords
		}
		h.Span.From, h.Test.After = end, max(h.Test.After, end)
	}
	return holes
}

// endOfTies returns how far they reach into a span. Where one stretch sums up several times, it is the furthest that they can.
func endOfTies(stepped []stretch, span sample.Span) sample.Time {
	end, limit := span.From, span.From+min(nudge, span.Len()/2)
	i := sort.Search(len(stepped), func(i int) bool { return stepped[i].End > end })
	for ; i < len(stepped) && stepped[i].Start <= end+1 && end < limit; i++ {
		end = min(stepped[i].End, limit)
	}
	return end
}
