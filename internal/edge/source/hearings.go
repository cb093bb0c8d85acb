package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// readHearings is read, for ForHearings. What arrived after a span was not heard in it, so an outage is read without its backlog.
// That leaves a hole, as it did for the tasks that went by then. It must be one that nothing could put down to the farm.
func (c *channel) readHearings(ctx context.Context, span sample.Span) (stretch series.Stretch) {
	var had *found
	if c.Ledger.Led() && span.From >= c.pastThrough {
		had = c.heardEntries(ctx, span, span.To+series.Timely)
	}
	isFlagged := func(e log.Entry) bool { return e.Flags != 0 }
	if had == nil || len(had.Lost) > 0 || had.MayHaveLostThrough() > span.From || slices.ContainsFunc(had.Entries, isFlagged) {
		had = c.heardEntries(ctx, span, 0)
	}
	had.isForRules = true
	stretch = c.readFrom(ctx, had, span, true)
	sched.Do(ctx, func() { stretch.Runs, stretch.Heard = series.Sparse(stretch.Runs), series.Sparse(stretch.Heard) })
	return stretch
}
