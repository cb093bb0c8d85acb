package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// Health counts the report-on-change sensors that have a value. Each message of a backlog leaves every such kind a notice, which
// lasts until its next carry. So while those come, a count keeps what it has read that matters, and the next reads only what is new.

// recountAfter is how long a count stands if some of its group's sensors have no value.
const recountAfter = 2 * sample.Second

// valued is how many of a report-on-change group's sensors have lately had a value, and until when that count stands.
type valued struct {
	count int
	until sample.Time
	read  bearing
}

// bearing is the entries up to some stamp that bear on a count. It holds until a carry gets further, or a Doubt comes.
type bearing struct {
	entries          []log.Entry
	through          log.Stamp
	carried, doubted sample.Time
	hasIdle          bool // Some were left out.
}

// countValued counts the sensors of which rules have lately had a value.
func (c *channel) countValued() int {
	c.lock()
	before, all, now := c.valued, c.shape.Present().Sensors, sample.Now()
	read := bearing{carried: c.carriedThrough, doubted: max(c.doubtedAt, c.othersThrough)}
	c.unlock()
	if before.read.carried == read.carried && before.read.doubted == read.doubted {
		read = before.read
	}
	count, since := 0, now
	if short := read; before.count == all && !read.hasIdle { // Values are restated each second, so two seconds show that they all still hold.
		if count, since = c.held(&short, sample.Span{From: now - 2*column.RestateEvery, To: now}); short.hasIdle {
			count = 0
		}
	}
	if count < all {
		count, since = c.held(&read, sample.Span{From: now - lately, To: now})
	}
	if !read.hasIdle {
		read = bearing{}
	}
	for i := range read.entries {
		read.entries[i].Data = slices.Clone(read.entries[i].Data) // It may be a small part of a large message.
	}
	until := since + lately
	if count < all {
		until = min(until, now+recountAfter)
	}
	c.lock()
	defer c.unlock()
	c.valued = valued{count, until, read}
	return count
}

// held brings b up to date, and counts the sensors that have a value in a span. Each has one at since, or later.
func (c *channel) held(b *bearing, span sample.Span) (count int, since sample.Time) {
	kind := c.group.Kind
	b.entries = slices.DeleteFunc(b.entries, func(e log.Entry) bool { return e.Flags == 0 && e.Span.To < span.From })
	found := c.Keeper.Local(log.Query{
		Turbine: c.group.Turbine, Kinds: sample.KindsOf(kind), Span: sample.Span{From: span.From, To: sample.Forever}, After: b.through, Stamped: true,
	})
	for i, e := range found.Entries {
		if b.through = max(b.through, found.Stamps[i]); e.Flags == log.Changes && series.ReplaysIn(&e, kind).From > b.doubted {
			b.hasIdle = true
		} else {
			b.entries = append(b.entries, e)
		}
	}
	held, since := series.Held(b.entries, c.shape.Present(), span)
	return len(slices.DeleteFunc(held, func(has bool) bool { return !has })), since
}
