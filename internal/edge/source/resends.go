package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// The log keeps a field gateway's resends, but watches and most feeds get each sample once. So a resend is no doubt, and no late input.

// opening is how far a channel's entries have come that begin with one sensor.
type opening struct {
	sensor        uint16
	first, ending sample.Time
}

// newsIn returns what an entry has that this edge's log had not, as far as that is proved, or nil for nothing.
func (l *lane) newsIn(e *log.Entry) *log.Entry {
	if e.Form != log.Field || e.Flags != 0 || !l.goesBack(e) || len(l.dates.clocks) > 0 || l.dates.copies != nil {
		return e
	}
	query := log.Query{Turbine: l.turbine, Span: e.Span}
	var shapes []series.Shape
	for kind := range e.Kinds.All() {
		if c := l.channel(kind); c != nil && !c.shape.OnChange {
			shapes, query.Kinds = append(shapes, c.shape), query.Kinds.Or(sample.KindsOf(kind))
			query.Span.From = min(query.Span.From, e.Span.From-min(c.shape.Period*3/2, sample.Second))
		}
	}
	had := l.Keeper.Local(query).Entries
	var others []*log.Entry
	for i := range had {
		other := &had[i]
		mayBeOriginal := other.Arrived == e.Arrived && other.ID != e.ID && other.Flags == 0 // Of a move, which is about to void it.
		switch {
		case other.Flags&log.Void != 0, mayBeOriginal:
			return e
		case !other.Copied: // No source stage is given those.
			others = append(others, other)
		}
	}
	// A taker offers an entry again when its lane moves, so the log may have it twice.
	if i := slices.IndexFunc(others, func(other *log.Entry) bool { return other.ID == e.ID }); i >= 0 {
		others = slices.Delete(others, i, i+1)
	}
	return series.WithoutResends(e, others, shapes)
}

// goesBack follows the first periodic sample of each entry, and reports whether one may be a recent resend.
func (l *lane) goesBack(e *log.Entry) bool {
	for kind, section := range e.FieldSections {
		c := l.channel(kind)
		if c == nil || c.shape.OnChange {
			continue
		}
		sensor, at := series.FirstSample(section)
		was := c.opening
		if sensor != was.sensor {
			was = opening{}
		}
		c.opening = opening{sensor, max(was.first, at), max(was.ending, e.Span.To)}
		isLateAndBehind := e.Arrived-e.Span.From > dating.Tolerance && e.Span.To <= c.reached
		isBack := c.reached == 0 || at <= was.first || at < was.ending-c.shape.Period*3/2 || isLateAndBehind
		return isBack && at > c.reached-longestHoldUp
	}
	return false
}

// intake returns which a channel's feed is to have of an entry and its news, or nil. A resend counts as a hearing, and as a sign of life.
func (c *channel) intake(e, news *log.Entry) *log.Entry {
	if news != e && (c.shape.OnChange || c.table.OnTheClock[c.group]) {
		news = e
	}
	if news == nil || !news.Kinds.Has(c.group.Kind) {
		return nil
	}
	return news
}
