package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A pause in a gateway's signs of life leaves its values unsure for all later times, so each carry sums up the signs
// so far. A read also needs those since its carry, and those of a backlog that no carry has summed up yet.

// addSigns adds them to the entries of a span.
func (c *channel) addSigns(ctx context.Context, had *found, span sample.Span) {
	if !c.shape.OnChange || had.unsure {
		return
	}
	begins := series.Around(c.shape, span).From
	from, matter := series.SignsFrom(had.Entries, c.group.Kind, begins)
	if !matter {
		return
	}
	c.inheritLateSigns(ctx)
	c.lock()
	if late := c.lateSigns.Hull(c.summing); !late.Empty() {
		from = min(from, late.From)
	}
	c.unlock()
	needed := series.Vacated(had.Entries, c.group.Kind).Add(sample.Span{From: from, To: begins})
	for _, part := range needed.Clip(sample.Span{To: begins}) {
		c.addSignsIn(ctx, had, part)
	}
}

// inheritLateSigns finds, once, those that an earlier primary had yet to sum up: all that have arrived since the last carry began.
func (c *channel) inheritLateSigns(ctx context.Context) {
	const longestUnlisted = 5 * sample.Second // From an entry's arrival until its primary notes it as late.
	c.lock()
	isDone := c.hasInherited
	c.unlock()
	if isDone {
		return
	}
	now := sample.Now()
	latest := c.entries(ctx, sample.Span{From: now - 1, To: now}, false)
	var carried sample.Time
	for _, e := range latest.Entries {
		if e.Flags&log.Carry != 0 {
			carried = max(carried, e.Arrived)
		}
	}
	var late sample.Span
	if carried != 0 {
		for _, e := range c.entries(ctx, sample.Span{From: carried - longestUnlisted, To: now}, true).Entries {
			if e.Form == log.Field && e.Flags == 0 && e.Span.From < carried && e.Span.From < e.Arrived-records.OnTime {
				late = late.Hull(e.Span)
			}
		}
	}
	c.lock()
	defer c.unlock()
	c.lateSigns, c.hasInherited = c.lateSigns.Hull(late), !latest.unsure && ctx.Err() == nil
}

// addSignsIn adds those of a span, with their voids.
func (c *channel) addSignsIn(ctx context.Context, had *found, span sample.Span) {
	query := log.Query{Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: span}
	c.lock()
	elsewhere := c.elsewhere.Meets(span)
	c.unlock()
	more := c.Keeper.Local(query)
	if elsewhere || len(more.Lost) > 0 {
		more = c.Keeper.Gather(ctx, query)
	}
	for _, e := range more.Entries {
		if e.Form == log.Field && (e.Flags == 0 || e.Flags&log.Void != 0) {
			had.Entries = append(had.Entries, e)
		}
	}
	// What the farm has dropped is no pause of the gateway's. If that may have held a change, the value is unknown.
	for _, loss := range more.Explain(c.group.Kind) {
		if lost := loss.Span.Clip(query.Span); !lost.Empty() {
			had.Entries = append(had.Entries, series.Bridge(had.Entries, c.shape, lost))
		}
	}
}
