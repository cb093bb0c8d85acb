package restore

import (
	"testing"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestANoteOnAnEndedAlertIsNoClearByHand(t *testing.T) {
	row := index.Row{Alert: records.Alert{Cleared: 5, Remarks: []records.Action{{Clear: true, Ack: records.Ack{By: "ann", Note: "mended", At: 6}}}}}
	if deeds := Deeds(&row, false); len(deeds) > 0 {
		t.Errorf("if its end is taken back, the farm gets %+v", deeds)
	}
	row.Alert.Cleared = 0
	if deeds := Deeds(&row, true); len(deeds) > 0 {
		t.Errorf("once it has been, the farm gets %+v", deeds)
	}
}

func TestAFarmsOldJudgementIsNotLiftedOverItsLaterOne(t *testing.T) {
	sent := records.Alert{Snapshot: "s", Standing: records.Provisional}
	for later, want := range map[*records.Alert]bool{{Standing: records.Withdrawn}: false, {Value: 1}: false, {Standing: records.Confirmed}: true} {
		if later.Snapshot, later.Rev = "s", 3; IsAhead(&index.Row{Alert: *later}, &sent) != want {
			t.Errorf("for %+v, want %v", later, want)
		}
	}
}
