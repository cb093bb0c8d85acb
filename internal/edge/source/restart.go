package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Edges that are all put back from disk images can't tell that from a restart, and their last values are then old ones.
// Only headquarters can. Until it has looked, the values from before such a stop are unsure.

// unvouchedStop returns the last time in which all edges were stopped, if that is so of it. The caller holds s.mu.
func (s *Stages) unvouchedStop(c *channel) (_ sample.Span, found bool) {
	if !c.shape.OnChange || len(s.table.Deaf) == 0 {
		return sample.Span{}, false
	}
	for _, stop := range slices.Backward(s.Keeper.Restarts()) {
		if ofAll := s.table.Deaf.Clip(stop); len(ofAll) > 0 {
			stop = ofAll[len(ofAll)-1]
			return stop, s.vouched <= stop.From
		}
	}
	return sample.Span{}, false
}
