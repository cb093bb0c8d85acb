package source

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// noteCounts says in a piece until when its kind had fewer sensors. The note is of all time before
// that, since pieces that were sent before the import could not say so. It also says when some were retired.
func (s *Stages) noteCounts(piece *records.Piece) {
	table := s.table.Load()
	if int(piece.Group.Kind) >= len(table.Catalog.Kinds) {
		return
	}
	shape := table.Shape(piece.Group)
	for then, count := range shape.Members.All() {
		if shape.OnChange && then.From > 0 { // A record shows a value until it was last restated.
			then.From -= column.RestateEvery
		}
		if retired := widened(sample.Spans{then}, shape).Clip(piece.Span); count < shape.Sensors && len(retired) > 0 {
			piece.Gaps = append(piece.Gaps, records.CountNote(retired[0], count))
		}
	}
	for _, was := range table.Imports {
		count, grew := was.Counts[piece.Group.Kind]
		if !grew {
			continue
		}
		before := widened(sample.Spans{{To: was.At}}, shape)
		if before.Meets(piece.Span) {
			piece.Gaps = append(piece.Gaps, records.CountNote(before[0], count))
		}
	}
}
