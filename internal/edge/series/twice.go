package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// SentTwice reports whether a periodic sensor has a second run in a span: several samples that each lie between two which came over a second earlier.
// Samples that fill a gap lie next to each other, and those that share a rounded time come sooner.
func SentTwice(entries []log.Entry, shape Shape, span sample.Span) bool {
	const several = 3
	g := gather(entries, shape)
	for n := range g.sensors {
		s, count := &g.sensors[n], 0
		lo, hi := s.within(span)
		for i := max(lo, 1); i < min(hi, len(s.kept)-1); i++ {
			if s.stepped(i, shape.Period) && s.kept[i].arrived-max(s.kept[i-1].arrived, s.kept[i+1].arrived) > sample.Second {
				count++
			}
		}
		if count >= several {
			return true
		}
	}
	return false
}
