package source

import (
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A batch gateway declares a lost sample by skipping its number. That shows only in the next sample, which may lie beyond a window.

// noteSkips lists as late the skips that an entry shows in what has been recorded already.
func (l *lane) noteSkips(e *log.Entry) {
	if e.Form != log.Batch || e.Flags&log.Unsent != 0 {
		return
	}
	for _, c := range l.all {
		c.isNumbering = e.Kinds.Has(c.group.Kind) && c.numbering.Follow(e.Span)
	}
	for r := range sample.Runs(e.Data) {
		c := l.channel(r.Kind)
		if c == nil || !c.isNumbering {
			continue
		}
		for _, skip := range c.numbering.Add(nil, r, c.shape) {
			if skip.Span.From < max(c.recordedThrough, c.eagerFrom) || c.wanted.Meets(skip.Span) {
				late := state.Late{Turbine: e.Turbine, Kinds: sample.KindsOf(r.Kind), Span: skip.Span, Replaces: true}
				l.plainlyLate = keep.AddLate(l.plainlyLate, late)
				l.oweReport()
			}
		}
	}
}

// skipNotes returns those for a span that is recorded from some entries.
func (c *channel) skipNotes(had []log.Entry, span sample.Span) (notes []records.Gap) {
	for _, skip := range series.SkipsAcross(had, c.shape, span) {
		notes = append(notes, records.NoteOn(skip.First, skip.Count, skip.Span.Clip(span), records.Skipped))
	}
	return notes
}
