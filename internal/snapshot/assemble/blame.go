package assemble

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// blame gives the silences in some holes the reasons that the farm has noted for those times.
// Each piece notes only its own span, so a hole's parts that are alike are joined again.
func blame(holes []Hole, notes []records.Gap) (blamed []Hole) {
	if len(notes) == 0 {
		return holes
	}
	for _, h := range holes {
		parts := h.splitBy(notes)
		slices.SortFunc(parts, func(a, b Hole) int { return cmp.Compare(a.Span.From, b.Span.From) })
		blamed = append(blamed, parts[0])
		for _, part := range parts[1:] {
			if last := &blamed[len(blamed)-1]; last.Reason == part.Reason && last.Detail == part.Detail {
				last.Span.To, last.Test.Before = part.Span.To, part.Test.Before
			} else {
				blamed = append(blamed, part)
			}
		}
	}
	return blamed
}

// blameNoted is blame for a track's notes. A periodic sensor's silence reaches to its next sample, and the farm's word of a loss
// only as far as one was due. So the rest has that reason too, if it has no room for a sample.
func (t *Track) blameNoted(holes []Hole, want shape) []Hole {
	blamed, notes, clearance := blame(holes, t.notes), slices.Clip(t.notes), sample.Clearance(want.period)
	for _, h := range blamed {
		if want.onChange || h.Reason != records.SourceSilent || h.Span.Len() > clearance {
			continue
		}
		if reason := t.lossNear(sample.Span{From: h.Span.From - 1, To: h.Span.To + 1}); reason != "" {
			notes = append(notes, records.Note(h.Span, reason))
		}
	}
	if len(notes) == len(t.notes) {
		return blamed
	}
	return blame(holes, notes)
}

// lossNear returns why the farm has lost samples in some of a span, or "".
func (t *Track) lossNear(span sample.Span) records.Reason {
	for _, gaps := range [][]records.Gap{t.notes, t.gaps} {
		for _, gap := range gaps {
			if gap.IsNote() {
				gap.Span = gap.Unknown.Span
			}
			if slices.Contains(losses, gap.Reason) && !gap.Span.Clip(span).Empty() {
				return gap.Reason
			}
		}
	}
	return ""
}

var losses = []records.Reason{records.HoldFull, records.OutboxFull, records.CopiesLost, records.DiskFailed}

// splitBy returns parts that make up a hole, each with the reason that the notes give it.
func (h Hole) splitBy(notes []records.Gap) []Hole {
	holes := []Hole{h}
	for _, note := range notes {
		lost := note.Unknown.Span
		if h.Span.Clip(lost).Empty() {
			continue
		}
		var blamed []Hole
		for _, h := range holes {
			if h.Reason != records.SourceSilent || h.Span.Clip(lost).Empty() {
				blamed = append(blamed, h)
				continue
			}
			for _, span := range (sample.Spans{lost}).Holes(h.Span) {
				blamed = append(blamed, h.within(span))
			}
			h.Reason, h.Detail = note.Reason, cmp.Or(note.Detail, Words(note.Reason))
			blamed = append(blamed, h.within(h.Span.Clip(lost)))
		}
		holes = blamed
	}
	return holes
}

// outOfSet returns notes of the times before an import added a sensor by raising its kind's count, and of those in which it was retired.
func (t *Track) outOfSet(sensor int) (notes []records.Gap) {
	var out sample.Spans
	for count, spans := range t.counts {
		if count <= sensor {
			out = out.Union(spans)
		}
	}
	for _, span := range out {
		notes = append(notes, records.Note(span, records.NotInCatalogue))
	}
	return notes
}

// within returns the part of a hole that lies in a span.
func (h Hole) within(span sample.Span) Hole {
	if span.From > h.Span.From {
		h.Test.After = max(h.Test.After, span.From)
	}
	if span.To < h.Span.To {
		h.Test.Before = min(h.Test.Before, span.To)
	}
	h.Span = span
	return h
}
