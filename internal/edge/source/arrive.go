package source

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// landing is the kinds behind whose frontiers one entry has landed.
type landing struct {
	// It has changed the plain ones only in span. What it has done to the unsure ones must be sifted out.
	plain, unsure []sample.KindID
	span          sample.Span
}

// Arrived takes an entry that this edge has logged.
func (s *Stages) Arrived(e *log.Entry) {
	if e.Flags&(log.Carry|log.Void) == 0 {
		s.Presence.HearGateway(sample.Now())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.turbines[e.Turbine]
	if t == nil {
		return
	}
	s.arrived = time.Now()
	s.beginStep()
	defer s.endStep()
	var behind landing
	if e.Span.From < t.served {
		behind.unsure = t.servedUnfed(e)
	}
	s.watchUnread(t, e)
	t.share(e)
	for _, c := range t.fed {
		if !e.Kinds.Has(c.group.Kind) {
			continue
		}
		w := s.watchFor(c, e)
		c.add(e, &behind)
		s.watchJump(w, c, e, sample.At(s.arrived))
		if c.isAwaited() {
			s.advance(c, sample.At(s.arrived), false)
		}
	}
	if e.Flags&log.Carry == 0 {
		s.noteHeard(t, e)
		s.noteLanding(t, e, &behind)
	}
}

// servedUnfed lists an entry's kinds that have no feed, and of which somebody may have read what it changes.
func (t *turbine) servedUnfed(e *log.Entry) (kinds []sample.KindID) {
	for _, c := range t.byKind {
		if c != nil && c.feed == nil && e.Kinds.Has(c.group.Kind) && c.bearsOnServed(e) {
			kinds = append(kinds, c.group.Kind)
		}
	}
	return kinds
}

// bearsOnServed reports whether an entry may change what somebody has read. A sample with no number can close a silence that lies before it.
func (c *channel) bearsOnServed(e *log.Entry) bool {
	if e.Form == log.Field {
		return e.Span.From < c.served+c.shape.Closing()
	}
	return e.Span.From < c.served
}

// share hands each channel that has a feed its sections of an entry.
func (t *turbine) share(e *log.Entry) {
	if len(t.fed) == 0 {
		return
	}
	for kind, section := range e.Sections() {
		switch c := t.channel(kind); {
		case c == nil || c.feed == nil:
		case c.data == nil:
			c.data = slices.Clip(section)
		default:
			c.data = append(c.data, section...)
		}
	}
}

// add gives a channel's feed its share of an entry.
func (c *channel) add(e *log.Entry, behind *landing) {
	part := *e
	part.Data, c.data = c.data, nil
	c.early = c.early.Note(e)
	isBehind := c.feed.Add(&part)
	if !isBehind && !c.bearsOnServed(e) {
		return
	}
	span := c.feed.Confined()
	if span.Empty() {
		behind.unsure = append(behind.unsure, c.group.Kind)
		return
	}
	span.To = min(span.To, max(c.served, c.feed.Through()))
	behind.plain = append(behind.plain, c.group.Kind)
	behind.span = behind.span.Hull(span)
}

// noteLanding has what came late reported.
func (s *Stages) noteLanding(t *turbine, e *log.Entry, behind *landing) {
	if len(behind.plain) > 0 {
		late := state.Late{Turbine: e.Turbine, Kinds: sample.KindsOf(behind.plain...), Span: behind.span, Replaces: true}
		s.plainlyLate = keep.AddLate(s.plainlyLate, late)
		s.oweReport(e.Turbine)
	}
	if len(behind.unsure) > 0 {
		s.suspects = append(s.suspects, suspect{*e, sample.KindsOf(behind.unsure...)})
		s.oweReport(e.Turbine)
	}
	if e.Flags&log.Changes == 0 {
		return
	}
	for _, kind := range behind.unsure {
		c := t.channel(kind)
		c.changedThrough = max(c.changedThrough, series.Around(c.shape, e.Span).To)
	}
}
