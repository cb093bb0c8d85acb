package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// A carry replaces a change that was moved, and its void too. But a log that has no such carry still gives that change for all later times.

// addOldVoids adds, to a query's answer, the voids of the entries that are older than its carry.
func (c *channel) addOldVoids(ctx context.Context, had *found, query log.Query) {
	const mostReads = 4
	var carried sample.Time
	for i := range had.Entries {
		if e := &had.Entries[i]; e.Flags&log.Carry != 0 && e.Span.To <= query.Span.From {
			carried = max(carried, e.Span.To)
		}
	}
	var old sample.Spans
	for i := range had.Entries {
		if e := &had.Entries[i]; e.Flags&(log.Changes|log.Void) == log.Changes && e.Span.To < carried {
			old = old.Add(sample.Span{From: e.Span.To - 1, To: e.Span.To + carryEvery})
		}
	}
	if len(old) == 0 || !c.hasHadOffsets() {
		return
	}
	for _, query.Span = range old[max(0, len(old)-mostReads):] {
		for _, e := range c.Keeper.Gather(ctx, query).Entries {
			if e.Flags&log.Void != 0 && len(series.Vacated([]log.Entry{e}, c.group.Kind)) == 0 {
				had.Entries = append(had.Entries, e)
			}
		}
	}
}

func (c *channel) hasHadOffsets() (has bool) {
	c.Ledger.Read(func(farm *state.State) { has = len(farm.Clocks[c.turbine]) > 0 })
	return has
}
