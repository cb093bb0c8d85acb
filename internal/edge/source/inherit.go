package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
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
	for _, b := range bequests(table, c.group) {
		if !c.takeBequest(ctx, &b) {
			return
		}
	}
	c.inheritedUnder = table.Catalog.Version
}

// bequests returns those of the last import that gave a turbine a kind.
func bequests(table *route.Table, g sample.Group) (list []series.Bequest) {
	turbine := table.Catalog.Farm(table.Farm).Turbine(g.Turbine)
	if turbine == nil {
		return nil
	}
	after := sample.KindsOf(table.Catalog.Models[turbine.Model].Kinds...)
	for _, imported := range slices.Backward(table.Imports) {
		switch before, changed := imported.Turbines[g.Turbine]; {
		case !changed:
		case before.Kinds.Has(g.Kind):
			after = before.Kinds
		default:
			for gone := range before.Kinds.Minus(after).All() {
				if b, ok := series.BequestOf(table.Catalog, turbine, gone, g.Kind, imported.At); ok {
					list = append(list, b)
				}
			}
			return list
		}
	}
	return nil
}

func (c *channel) takeBequest(ctx context.Context, b *series.Bequest) (isDone bool) {
	span := sample.Span{From: b.At - 2*carryEvery, To: b.At + series.AliveGap}
	old := &found{Gathered: c.Keeper.Gather(ctx, log.Query{Turbine: c.turbine, Kinds: sample.KindsOf(b.From.Kind), Span: span})}
	old.doubt(b.From, span)
	had := c.entries(ctx, span, false)
	if old.unsure || had.unsure {
		return false
	}
	var notices, values []log.Entry
	c.Background.Do(ctx, func() { notices, values = b.Entries(old.Entries, had.Entries, c.turbine, c.shape) })
	return ctx.Err() == nil && c.keepAll(ctx, notices) && c.keepAll(ctx, values)
}
