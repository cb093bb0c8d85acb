package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// unsynced is how long before a power cut a sample may have been taken, and not have reached a disk.
const unsynced = sample.Second

// annotate adds to a piece what the ledger knows of its time: the declared rates, and why the farm could take no samples.
func (s *Stages) annotate(piece *records.Piece) {
	table := s.table.Load()
	if int(piece.Group.Kind) >= len(table.Catalog.Kinds) {
		return
	}
	shape, rates := table.Shape(piece.Group), table.Rates(piece.Group)
	unlisted := widened(table.Unlisted(piece.Group), shape)
	excuse(piece, unlisted, records.NotInCatalogue)
	var unrecorded sample.Spans // Releases before 0.3.0 kept no imports, nor that a ledger was begun again.
	s.Ledger.Read(func(farm *state.State) { unrecorded = unrecorded.Add(sample.Span{To: farm.LevelledAt}) })
	excuse(piece, widened(blackouts(table.Deaf), shape).Minus(unlisted), records.FarmDown)
	excuse(piece, unrecorded, records.ReasonUnknown)
	if s.Gaps != nil {
		nameGaps(piece, s.Gaps(piece.Group), shape.Period)
	}
	if shape.OnChange || len(piece.Data) == 0 {
		return
	}
	if rates == nil {
		piece.Gaps = append(piece.Gaps, records.RateNote(piece.Span, shape.Period))
	}
	for _, rate := range rates {
		if then := rate.Span.Clip(piece.Span); !then.Empty() {
			piece.Gaps = append(piece.Gaps, records.RateNote(then, rate.Period))
		}
	}
}

// excuseApart puts a piece's silences down to edges that may have taken samples out of reach, unless their gateway has said that it sent none.
func (c *channel) excuseApart(ctx context.Context, piece *records.Piece) {
	var apart sample.Spans
	c.Ledger.Read(func(farm *state.State) { apart = farm.TakenApart() })
	apart = apart.Clip(piece.Span).Clip(sample.Span{From: sample.Now() - awayLimit, To: sample.Forever})
	if slices.ContainsFunc(piece.Gaps, func(g records.Gap) bool { return g.Reason == records.SourceSilent && apart.Meets(g.Span) }) {
		excuseGaps(piece, apart.Minus(unsentIn(c.entries(ctx, piece.Span, false).Entries, c.group.Kind)), records.EdgesAway)
	}
}

// blackouts returns the times in which the farm was deaf, each with the moment before.
func blackouts(deaf sample.Spans) (spans sample.Spans) {
	for _, span := range deaf {
		spans = spans.Add(sample.Span{From: span.From - unsynced, To: span.To})
	}
	return spans
}

// widened adds a period at each end, since a silence reaches from the sample before to the one after.
func widened(spans sample.Spans, shape series.Shape) (wider sample.Spans) {
	if shape.OnChange {
		return spans
	}
	for _, span := range spans {
		wider = wider.Add(sample.Span{From: max(span.From, shape.Period-sample.Forever) - shape.Period, To: min(span.To, sample.Forever-shape.Period) + shape.Period})
	}
	return wider
}

// excuse is excuseGaps, for the silences of single sensors too.
func excuse(piece *records.Piece, spans sample.Spans, reason records.Reason) {
	excuseGaps(piece, spans, reason)
	for _, span := range spans.Clip(piece.Span) {
		if piece.Filled().Meets(span) { // Only headquarters finds the silences of single sensors.
			piece.Gaps = append(piece.Gaps, records.Note(span, reason))
		}
	}
}

// excuseGaps gives another reason to a piece's silences in some spans, but for those that the source has itself declared.
// A doubt has a known cause, and keeps that unless the farm was down.
func excuseGaps(piece *records.Piece, spans sample.Spans, reason records.Reason) {
	if spans = spans.Clip(piece.Span); len(spans) == 0 {
		return
	}
	var gaps []records.Gap
	for _, gap := range piece.Gaps {
		isDeclared := !gap.Open && sample.Now()-gap.Span.To < silentLimit
		if gap.Reason != records.SourceSilent || gap.Doubted && reason != records.FarmDown || isDeclared {
			gaps = append(gaps, gap)
			continue
		}
		whole := gap.Span
		for _, gap.Span = range spans.Holes(whole) {
			gaps = append(gaps, gap)
		}
		gap.Reason, gap.Open = reason, gap.Open || reason == records.EdgesAway
		for _, gap.Span = range spans.Clip(whole) {
			gaps = append(gaps, gap)
		}
	}
	piece.Gaps = gaps
}
