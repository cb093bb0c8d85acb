package source

import (
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// blameFarm takes back a piece's open silences where the farm has yet to read what the turbine's gateways are sending.
// An open gap is pulled again and again, so it is a silence once more if the farm catches up and it is still there.
func (s *Stages) blameFarm(piece *records.Piece) {
	for i := range piece.Gaps {
		gap := &piece.Gaps[i]
		if gap.Open && gap.Reason == records.SourceSilent && gap.Span.To > s.Backlogs.Unread().From(piece.Group) {
			gap.Reason = notSent
		}
	}
}
