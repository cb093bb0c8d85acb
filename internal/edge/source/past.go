package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// withPast adds to a stretch what its sensors sent under their earlier ids.
func (c *channel) withPast(ctx context.Context, stretch series.Stretch, heard bool) series.Stretch {
	for _, s := range c.successions() {
		span := stretch.Span.Clip(s.Past())
		if span.Empty() || s.From == nil {
			continue
		}
		var past []series.Stretch
		for _, from := range s.From {
			past = append(past, c.readerOf(from.Shape.Kind).read(ctx, span, heard))
		}
		sched.Do(ctx, func() { stretch = s.Fill(&stretch, c.shape, past) })
	}
	return stretch
}

// pastThrough returns the last time that is read under earlier ids or with other members, or zero.
func pastThrough(table *route.Table, g sample.Group) sample.Time {
	through := table.Shape(g).Members.Since()
	for _, s := range table.Successions(g) {
		if s.From != nil {
			return max(through, s.Past().To)
		}
	}
	return through
}

func (c *channel) successions() []series.Succession {
	c.lock()
	table := c.table
	c.unlock()
	return table.Successions(c.group)
}

// readerOf returns a kind's channel or, if that doesn't start here, one that is only for reading.
func (l *lane) readerOf(kind sample.KindID) *channel {
	l.lock()
	defer l.unlock()
	if c := l.channel(kind); c != nil {
		return c
	}
	return l.newChannel(sample.Group{Turbine: l.turbine, Kind: kind}, route.Tenure{})
}
