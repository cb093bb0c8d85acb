package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// sparseHoles returns a lane's silences that run over the edge of what has arrived, and that only the farm could see:
// irregular times hide a lost sample from whoever lacks the next.
// own is the notes that name the lane. One that names none begins or ends at a known distance from its sensor's sample.
func (t *Track) sparseHoles(list []stretch, want shape, found []Hole, own sample.Spans) (holes []Hole) {
	if len(t.sparse)+len(own) == 0 {
		return nil
	}
	c, clearance := newChecker(list, want), sample.Clearance(want.period)
	add := func(span sample.Span, test Test) {
		hasSample := slices.ContainsFunc(list, func(s stretch) bool { return s.End > span.From && s.Start <= span.To })
		isFound := slices.ContainsFunc(found, func(h Hole) bool { return !h.Span.Clip(span).Empty() })
		if !c.exact && span.Len() >= c.soonest && !hasSample && !isFound {
			holes = append(holes, Hole{Missing: Missing{Span: span, Reason: records.SourceSilent, Detail: silentWords}, Test: test})
		}
	}
	for n, note := range slices.Concat(own, t.sparse) {
		for i := range list {
			s := &list[i]
			isBefore, isAfter := s.End+clearance == note.From, s.Start-clearance == note.To
			if n < len(own) {
				isBefore = s.End <= note.From && (i+1 == len(list) || list[i+1].Start > note.To) && t.filled.Covers(sample.Span{From: s.End, To: note.To})
				isAfter = s.Start > note.To && (i == 0 || list[i-1].End <= note.From) && t.filled.Covers(sample.Span{From: note.From, To: s.Start})
			}
			// With no later sample here, a piece that notes nothing may only have been recorded after the missing one came.
			isLast := n < len(own) && i+1 == len(list)
			if isBefore && (isLast || !t.filled.Meets(sample.Span{From: note.To, To: note.To + 1})) {
				add(sample.Span{From: s.End, To: note.To}, meets(note))
			}
			if isAfter && !t.filled.Meets(sample.Span{From: note.From - 1, To: note.From}) {
				add(sample.Span{From: note.From, To: s.Start - 1}, meets(note))
			}
		}
	}
	return holes
}
