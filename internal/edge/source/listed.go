package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Listed tells the stages that the ledger lists more late spans.
func (s *Stages) Listed() { chans.Signal(s.listed) }

// runListed makes all that the ledger lists as late readable here.
func (s *Stages) runListed(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.listed:
			s.takeListed(ctx)
		}
	}
}

func (s *Stages) takeListed(ctx context.Context) {
	var listed []state.Late
	var index uint64
	seen := s.Seen()
	s.Ledger.Read(func(farm *state.State) { listed, index = slices.Clone(farm.LateAfter(seen)), farm.LateAt })
	for _, late := range listed {
		for kind := range late.Kinds.All() {
			s.takeLate(ctx, sample.Group{Turbine: late.Turbine, Kind: kind}, &late)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = index
	s.takeWanted()
	for _, t := range s.turbines {
		for _, c := range t.byKind {
			if c != nil {
				s.markPassed(c)
				c.wake()
			}
		}
	}
}

// Seen returns the ledger index up to which this edge's source stages have taken in what is late.
func (s *Stages) Seen() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen
}

func (s *Stages) takeLate(ctx context.Context, g sample.Group, late *state.Late) {
	s.mu.Lock()
	c := s.channel(g)
	if c != nil && late.Stray {
		c.elsewhere = c.elsewhere.Add(late.Span)
	}
	feedLacks := c != nil && late.Stray && c.feed != nil && late.Span.To > c.feed.Through()-unfedLag
	s.mu.Unlock()
	if c != nil && late.Lost {
		s.Keeper.NoteLost(g, late.Span)
	}
	if c != nil && c.shape.OnChange {
		s.carry(ctx, c, late.Span.From)
	}
	if !feedLacks {
		return
	}
	recent := late.Span.Clip(sample.Span{From: sample.Now() - habitFrom, To: sample.Forever})
	had := s.entries(ctx, c, recent, false)
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.feed == nil || s.channel(g) != c {
		return
	}
	for _, e := range byKind(had.Entries, sample.KindsOf(g.Kind))[g.Kind] {
		c.feed.Add(&e)
	}
	s.advance(c, sample.Now(), false)
}
