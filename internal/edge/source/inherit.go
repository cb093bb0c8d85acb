package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// inherit logs the last values of the sensors whose place a channel's have taken. What it can't be sure of, the next carry tries again.
// It is called with c.carrying held.
func (c *channel) inherit(ctx context.Context) {
	c.lock()
	table := c.table
	c.unlock()
	if c.inheritedUnder == table.Catalog.Version {
		return
	}
	if all := table.Successions(c.group); all != nil {
		for _, from := range all[0].From {
			if !c.takeBequest(ctx, &series.Bequest{Forerunner: from, At: all[0].Span.To}) {
				return
			}
		}
	}
	c.inheritedUnder = table.Catalog.Version
}

func (c *channel) takeBequest(ctx context.Context, b *series.Bequest) (isDone bool) {
	span := sample.Span{From: b.At - 2*carryEvery, To: b.At + series.AliveGap}
	old := &found{Gathered: c.Keeper.Gather(ctx, log.Query{Turbine: c.turbine, Kinds: sample.KindsOf(b.Shape.Kind), Span: span})}
	old.doubt(b.Shape, span)
	had := c.entries(ctx, span, false)
	if old.unsure || had.unsure {
		return false
	}
	var notices, values []log.Entry
	sched.Do(ctx, func() { notices, values = b.Entries(old.Entries, had.Entries, c.turbine, c.shape) })
	return ctx.Err() == nil && c.keepAll(ctx, notices) && c.keepAll(ctx, values)
}
