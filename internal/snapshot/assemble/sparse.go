package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// sparseHoles returns a lane's silences that run over the edge of what has arrived, and that only the farm could see:
// irregular times hide a lost sample from whoever lacks the next. The farm's note begins or ends at a known distance from the sensor's sample.
func (t *Track) sparseHoles(list []stretch, want shape, found []Hole) (holes []Hole) {
	if len(t.sparse) == 0 || want.onChange {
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
	for _, note := range t.sparse {
		for i := range list {
			s := &list[i]
			if s.End+clearance == note.From && !t.filled.Meets(sample.Span{From: note.To, To: note.To + 1}) {
				add(sample.Span{From: s.End, To: note.To}, meets(note))
			}
			if s.Start-clearance == note.To && !t.filled.Meets(sample.Span{From: note.From - 1, To: note.From}) {
				add(sample.Span{From: note.From, To: s.Start - 1}, meets(note))
			}
		}
	}
	return holes
}
