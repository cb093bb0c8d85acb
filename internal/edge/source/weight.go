package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A read takes its room by the catalogue's rates. Once it has its entries it knows better, since those may have many copies.

const (
	// A sample takes about loggedSize bytes in an entry, and unpackedSize while it is being read.
	loggedSize, unpackedSize = 5, 100
	// usualMargins is what a read has around its span, unless its sensors are so slow that this makes no difference.
	usualMargins = 20 * sample.Second
)

// Weight returns about how many bytes a read of a span holds, at some samples a second.
func Weight(rate float64, span sample.Span) int {
	const most = 1 << 40
	return int(min(rate*(span.Len().Seconds()+usualMargins.Seconds())*unpackedSize, most))
}

// noteWeight takes the entries that a read is about to unpack. Batches are only copied.
func noteWeight(ctx context.Context, entries []log.Entry) {
	bytes := 0
	for i := range entries {
		if e := &entries[i]; e.Form == log.Field {
			bytes += len(e.Data) * unpackedSize / loggedSize
		} else {
			bytes += 2 * len(e.Data)
		}
	}
	sched.Holds(ctx, bytes)
}

// awaitSeenAside is awaitSeen. One channel's repair must not keep the others' reads from their room.
func (c *channel) awaitSeenAside(ctx context.Context, index uint64) (hasSeen bool) {
	c.lock()
	hasSeen = !c.awaitsRepair(ctx, index)
	if c.unlock(); !hasSeen {
		sched.Unheld(ctx, func() { hasSeen = c.awaitSeen(ctx, index) })
	}
	return hasSeen
}

// heardEntries is entries, for a read with hearings. Of a periodic kind's that lie elsewhere, it has only what those need.
// arrivedBy is the query's.
func (c *channel) heardEntries(ctx context.Context, span sample.Span, arrivedBy sample.Time) *found {
	if c.shape.OnChange {
		return c.entries(ctx, span, true)
	}
	query := log.Query{
		Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: c.around(span), InTurn: true,
		Arrived: true, Heard: new(series.Arrivals(span)), ArrivedBy: arrivedBy,
	}
	return c.ask(ctx, query, span)
}
