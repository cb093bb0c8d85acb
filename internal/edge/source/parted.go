package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// forTasks returns a stretch as tasks are to have it. A report-on-change value goes on by the clock while nothing is heard.
// Without a leader, its gateway may be telling other edges of a change meanwhile. It needs the lane's lock.
func (c *channel) forTasks(stretch *series.Stretch) *series.Stretch {
	unheard := stretch.Span.Clip(sample.Span{From: max(c.reached+unfedLag, c.ledAt), To: sample.Forever})
	if !c.shape.OnChange || unheard.Empty() || c.Ledger.Led() {
		return stretch
	}
	doubted := *stretch
	doubted.Holes = slices.Clone(stretch.Holes)
	mistrust(&doubted, unheard, series.Hole{Unheard: true})
	return &doubted
}
