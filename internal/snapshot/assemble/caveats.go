package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// NotRecorded is the timing of what was sent or saved by a release before 0.4.0.
const NotRecorded records.Timing = "not_recorded"

// Caveat is one of a group's, in a record.
type Caveat struct {
	Place Place `cbor:"20,keyasint"`
	records.Caveat
}

// caveats is what a track's pieces say of their samples.
type caveats struct {
	// untimed is where field samples came from a farm that gave no timings.
	untimed sample.Spans
	// times are the timings and status codes of the pieces whose samples count, and values those of the last piece to have each span.
	times, values records.Caveats
}

// add takes in a piece, whose samples count in some spans.
func (all *caveats) add(s *Summary, counts sample.Spans) {
	if len(all.values) > 0 {
		again := (&records.Piece{Span: s.Span, Gaps: s.Gaps}).Filled()
		all.values = all.values.Within(again.Holes(sample.Span{To: sample.Forever})...)
	}
	untimed := slices.ContainsFunc(s.Lanes, func(l lane) bool { return slices.ContainsFunc(l.Stretches, isField) })
	for _, c := range records.CaveatsIn(s.Gaps) {
		switch {
		case c.Unsure != "":
			all.values = all.values.Append(c)
		case c.Timing == records.AsSent:
			untimed = false
		default:
			for _, c.Span = range counts.Clip(c.Span) {
				all.times = all.times.Append(c)
			}
		}
	}
	for _, mark := range datingMarks(s.Gaps) {
		for _, mark.Span = range counts.Holes(mark.Span) {
			all.times = withMark(all.times, mark)
		}
	}
	if untimed {
		all.untimed = all.untimed.Union(counts)
	}
}

func isField(s stretch) bool { return s.Incarnation >= sample.FarmIncarnations }

// caveatsIn returns all that a record must say of the samples in a span.
func (t *Track) caveatsIn(span sample.Span) records.Caveats {
	list := slices.Concat(t.caveats.times, t.caveats.values).Within(t.filled.Clip(span)...)
	for _, l := range t.lanes {
		for i := range l.Stretches {
			s := &l.Stretches[i]
			c := records.Caveat{First: l.First, Count: l.Sensors, Span: sample.Span{From: s.Start - 1, To: s.End}}
			if i+1 < len(l.Stretches) {
				c.Span.To = max(s.End, l.Stretches[i+1].Start-1)
			}
			switch c.Span = c.Span.Clip(span); {
			case s.End <= span.From:
			case isField(*s):
				c.Timing = NotRecorded
				for _, c.Span = range t.caveats.untimed.Clip(c.Span) {
					list = list.Append(c)
				}
			case !s.Restated && !sameClock(s.Offset, 0): // A batch gateway measures its own clock, so its offset says it all.
				c.Timing = records.Measured
				list = list.Append(c)
			}
		}
	}
	return list.Joined()
}

// takeCaveats keeps those of a sheet that are about the picture's part of it.
func (p *Picture) takeCaveats(part int, sheet *Sheet) {
	for _, c := range sheet.Caveats {
		g := &p.groups[p.index[c.Place]]
		if c.Span = c.Span.Clip(g.Span); g.Part == part && !c.Span.Empty() {
			if c.Span.From == g.Span.From && p.Catalog.Kinds[c.Place.Kind].OnChange {
				c.Span.From -= c.Lag // The stream begins with the late change, restated with its own time.
			}
			p.Caveats = append(p.Caveats, c)
		}
	}
}

// CheckedByTiming lists the periodic groups whose samples came with no numbers, so that only a pause can show a loss,
// and those of which that is so at the end of a span.
func (p *Picture) CheckedByTiming() (list []Kinds) {
	for _, k := range p.Unnumbered {
		k.Kinds = slices.DeleteFunc(slices.Clone(k.Kinds), func(kind sample.KindID) bool { return p.Catalog.Kinds[kind].OnChange })
		if len(k.Kinds) > 0 {
			list = append(list, k)
		}
	}
	return addKinds(list, p.looseEnded)
}

// hasLooseEnd reports whether a sensor with numbers and irregular times has room for one more sample at an end of a span,
// with none beyond whose number would show its loss.
func (t *Track) hasLooseEnd(span sample.Span, want shape) bool {
	return !want.onChange && slices.ContainsFunc(t.lanes, func(l lane) bool {
		if len(l.Stretches) == 0 || unnumbered(l.Stretches[0].Incarnation) {
			return false
		}
		own := hull(l.Stretches)
		room := max(own.From-span.From, span.To-own.To)
		if room <= 0 {
			return false
		}
		c := newChecker(l.Stretches, want)
		return !c.exact && room >= c.soonest
	})
}
