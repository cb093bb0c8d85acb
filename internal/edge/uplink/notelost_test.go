package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A loss with no span would have the group's values carried again from the beginning of time, and all of its trends summed again.
func TestANoteOnSomeSensorsSilenceIsNoLoss(t *testing.T) {
	s, lost := &session{learn: make(chan struct{}, 1)}, sample.Span{From: 30, To: 40}
	s.noteLost(&records.Piece{Gaps: []records.Gap{records.Note(sample.Span{From: 10, To: 20}, records.SourceSilent), {Span: lost, Reason: records.SourceSilent}}})
	if got := s.learnt.Lost; len(got) != 1 || got[0].Span != lost {
		t.Errorf("the ledger is told of the losses %+v", got)
	}
}
