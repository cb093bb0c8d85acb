package assemble

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ratedHoles is laneHoles, with each time's silences found by the rate of that time. A record has
// one catalogue, and the farm notes where an import has given a group another rate.
func (t *Track) ratedHoles(list []stretch, want shape, told *told) []Hole {
	var otherwise sample.Spans
	var holes []Hole
	for _, period := range slices.Sorted(maps.Keys(t.periods)) {
		if period == want.period {
			continue
		}
		then := want
		then.period = period
		otherwise = otherwise.Union(t.periods[period])
		holes = append(holes, silencesIn(laneHoles(list, then, t.filled, told), t.periods[period])...)
	}
	own := laneHoles(list, want, t.filled, told)
	if otherwise == nil {
		return own
	}
	holes = append(holes, silencesIn(own, otherwise.Holes(sample.Span{From: -sample.Forever, To: sample.Forever}))...)
	return append(holes, slices.DeleteFunc(own, isSilence)...)
}

// atDeclaredRate gives a spacing to each single row with no number that shows a faster source to have slowed to its declared
// period: it comes that long after the row before, and the next comes no sooner. The first of such rows may come sooner.
// A short piece can't show that by itself.
func atDeclaredRate(list []stretch, period sample.Time) []stretch {
	list = slices.Clone(list)
	least, most := period-period/100, period+period/100
	for i := 1; i < len(list); i++ {
		s, last := &list[i], &list[i-1]
		spacing := s.Start - last.End
		keepsIt := least <= spacing && spacing <= most && (i+1 == len(list) || list[i+1].Start-s.End >= least)
		if keepsIt && s.Count == 1 && unnumbered(s.Incarnation) && last.joins(s) {
			s.Min, s.Max = spacing, spacing
		}
	}
	for i := 0; i+1 < len(list); i++ {
		s, next := &list[i], &list[i+1]
		if spacing := next.Start - s.End; s.Max == 0 && unnumbered(s.Incarnation) && s.joins(next) && least <= min(spacing, next.Min) && spacing <= most {
			s.Min, s.Max = spacing, spacing
		}
	}
	return list
}

// doubtTrickles takes the blame from a source with no numbers that seems silent on both sides of a sample, where
// no piece has noted a rate. It may have kept to one that an import has since raised.
func doubtTrickles(holes []Hole, list []stretch, rated sample.Spans) {
	if len(holes) < 2 || !slices.ContainsFunc(list, func(s stretch) bool { return unnumbered(s.Incarnation) }) {
		return
	}
	isUnrated := func(h *Hole) bool {
		return (isSilence(*h) || h.Reason == records.ReasonUnknown) && !rated.Meets(h.Span)
	}
	for i := 1; i < len(holes); i++ {
		if before, after := &holes[i-1], &holes[i]; before.Span.To+1 == after.Span.From && isUnrated(before) && isUnrated(after) {
			before.Reason, before.Detail = records.ReasonUnknown, Words(records.ReasonUnknown)
			after.Reason, after.Detail = before.Reason, before.Detail
		}
	}
}

func isSilence(h Hole) bool { return h.Reason == records.SourceSilent }

// silencesIn returns the parts of some holes' silences that lie in some spans, if a sample was due there.
func silencesIn(holes []Hole, spans sample.Spans) (parts []Hole) {
	for _, h := range holes {
		for _, span := range spans.Clip(h.Span) {
			if isSilence(h) && (span == h.Span || h.Test.Spoils(span)) {
				parts = append(parts, h.within(span))
			}
		}
	}
	return parts
}

// HasUnnumbered reports whether some of a piece's samples came with no sequence numbers.
func (s *Summary) HasUnnumbered() bool {
	return slices.ContainsFunc(s.Lanes, func(l lane) bool {
		return slices.ContainsFunc(l.Stretches, func(s stretch) bool { return unnumbered(s.Incarnation) })
	})
}

// HidesTrickle reports whether a piece's summary would keep more of its rows' times, if the piece noted a declared period.
func (s *Summary) HidesTrickle(period sample.Time) bool {
	isTrickle := func(s stretch) bool { return unnumbered(s.Incarnation) && !s.regular() && s.meanSpacing() > period*3/2 }
	return slices.ContainsFunc(s.Lanes, func(l lane) bool { return slices.ContainsFunc(l.Stretches, isTrickle) })
}

// closestTrickles is the least mean spacing of a group's rows at which sensors that don't share their times keep them. Each takes a line of every record.
const closestTrickles = 10 * sample.Millisecond

// trickleLimit returns the usual spacing beyond which a piece's rows keep their own times, so that the losses between them can be listed.
func trickleLimit(piece *records.Piece, lanes, rows int) sample.Time {
	var slowest sample.Time
	for _, note := range piece.Gaps {
		if period, ok := note.Period(); ok {
			slowest = max(slowest, period)
		}
	}
	if slowest == 0 || lanes > 1 && sample.Time(rows)*closestTrickles > piece.Span.Len() {
		return sample.Forever
	}
	return slowest * 3 / 2
}
