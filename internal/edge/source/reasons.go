package source

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// cause is evidence that the silences in some spans need not be their source's doing, or of why they are.
type cause struct {
	Spans  sample.Spans
	Reason records.Reason
	Detail string `cbor:",omitempty"`
	// IsRough says that its ends are not known exactly, so it speaks for all of a silence that it meets.
	IsRough bool `cbor:",omitempty"`
	// OfSensors says that it speaks for single sensors too. Only headquarters finds their silences, so it needs a note.
	OfSensors bool `cbor:",omitempty"`
	// IsOpen says that it will end, so the silence must be looked at again, however old it is.
	IsOpen bool `cbor:",omitempty"`
}

// rankedReasons has first the one that stands where several are true.
var rankedReasons = []records.Reason{
	records.NotDated, notSent, records.NotInCatalogue, records.EdgesAway, records.FarmDown, records.ReasonUnknown, records.SourceSilent,
}

// giveReasons alone decides what a piece says of its silences.
func giveReasons(piece *records.Piece, causes []cause, now sample.Time) {
	slices.SortStableFunc(causes, func(a, b cause) int {
		return slices.Index(rankedReasons, a.Reason) - slices.Index(rankedReasons, b.Reason)
	})
	for _, c := range causes {
		if c.Spans = c.Spans.Clip(piece.Span); len(c.Spans) == 0 {
			continue
		}
		var gaps []records.Gap
		for _, gap := range piece.Gaps {
			gaps = append(gaps, c.split(gap, now)...)
		}
		for _, span := range c.Spans {
			if c.OfSensors && piece.Filled().Meets(span) {
				note := records.Note(span, c.Reason)
				note.Detail = c.Detail
				gaps = append(gaps, note)
			}
		}
		piece.Gaps = gaps
	}
}

// split returns a gap's parts by rising time, with the cause's reason for those that it explains.
func (c *cause) split(gap records.Gap, now sample.Time) (parts []records.Gap) {
	explained := c.Spans.Clip(gap.Span)
	if len(explained) == 0 || !c.explains(&gap, now) {
		return []records.Gap{gap}
	}
	if c.IsRough {
		explained = sample.Spans{gap.Span}
	}
	for _, gap.Span = range explained.Holes(gap.Span) {
		parts = append(parts, gap)
	}
	gap.Reason, gap.Detail, gap.Open = c.Reason, c.Detail, gap.Open || c.IsOpen || c.Reason == records.EdgesAway
	for _, gap.Span = range explained {
		parts = append(parts, gap)
	}
	slices.SortFunc(parts, func(a, b records.Gap) int { return cmp.Compare(a.Span.From, b.Span.From) })
	return parts
}

func (c *cause) explains(gap *records.Gap, now sample.Time) bool {
	switch {
	case gap.Reason != records.SourceSilent:
		return false
	case c.Reason == notSent:
		return gap.Open
	case c.Reason == records.SourceSilent:
		return c.OfSensors || !gap.Doubted
	}
	// A doubt has a known cause, and keeps that unless the farm was down.
	isDeclared := !gap.Open && now-gap.Span.To < records.SilentLimit
	return !isDeclared && (!gap.Doubted || c.Reason == records.FarmDown)
}
