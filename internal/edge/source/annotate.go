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

// annotate adds to a piece what the ledger knows of its time: the declared rates, and why the farm could take no samples, besides some causes.
func (s *Stages) annotate(piece *records.Piece, causes []cause) {
	table := s.table.Load()
	if int(piece.Group.Kind) >= len(table.Catalog.Kinds) {
		return
	}
	shape, rates := table.Shape(piece.Group), table.Rates(piece.Group)
	unlisted := widened(table.Unlisted(piece.Group), shape)
	var unrecorded sample.Spans // Releases before 0.3.0 kept no imports, nor that a ledger was begun again.
	s.Ledger.Read(func(farm *state.State) { unrecorded = unrecorded.Add(sample.Span{To: farm.LevelledAt}) })
	causes = append(causes,
		cause{Spans: unlisted, Reason: records.NotInCatalogue, OfSensors: true},
		cause{Spans: widened(blackouts(table.Deaf), shape).Minus(unlisted), Reason: records.FarmDown, OfSensors: true},
		cause{Spans: unrecorded, Reason: records.ReasonUnknown, OfSensors: true},
	)
	if s.Gaps != nil {
		causes = append(causes, ofConnections(s.Gaps(piece.Group), shape.Period)...)
	}
	giveReasons(piece, causes, sample.Now())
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

// takenApart returns when edges that are out of reach may have taken a piece's samples, unless their gateway has said that it sent none.
func (c *channel) takenApart(ctx context.Context, piece *records.Piece) cause {
	var apart sample.Spans
	c.Ledger.Read(func(farm *state.State) { apart = farm.TakenApart() })
	apart = apart.Clip(piece.Span).Clip(sample.Span{From: sample.Now() - awayLimit, To: sample.Forever})
	if !slices.ContainsFunc(piece.Gaps, func(g records.Gap) bool { return g.Reason == records.SourceSilent && apart.Meets(g.Span) }) {
		return cause{}
	}
	return cause{Spans: apart.Minus(unsentIn(c.entries(ctx, piece.Span, false).Entries, c.group.Kind)), Reason: records.EdgesAway}
}

// ofConnections takes the gaps that the edges' own connections to a turbine have had.
// Those go by when messages came, so each counts for a little more than its span.
func ofConnections(gaps []records.Gap, period sample.Time) (causes []cause) {
	for _, own := range gaps {
		span := sample.Span{From: own.Span.From - period - sample.Second, To: own.Span.To + period}
		c := cause{Spans: sample.Spans{span}, Reason: records.SourceSilent, Detail: own.Detail, IsRough: true, OfSensors: true}
		if own.Reason == records.FarmDown { // That takes no more of a silence than its own time.
			c.Spans, c.Reason, c.IsRough = sample.Spans{{From: span.From - unsynced, To: span.To + sample.Second}}, own.Reason, false
		}
		causes = append(causes, c)
	}
	return causes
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
