package hook

import (
	"testing"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAMessageIsNotLedByAWithdrawnAlert(t *testing.T) {
	var withdrawn, standing index.Row
	withdrawn.Alert.Standing, withdrawn.Alert.Severity = records.Withdrawn, standing.Alert.Severity+1
	if rows := keepWorst(keepWorst(nil, &withdrawn), &standing); rows[0] != &standing {
		t.Error("the withdrawn alert comes first")
	}
}

func TestATieIsLedByTheAlertThatTheAPIListsFirst(t *testing.T) {
	var a, b index.Row
	a.Alert.Key.Turbine, b.Alert.Key.Turbine = 1, 2
	for _, rows := range [][]*index.Row{keepWorst(keepWorst(nil, &a), &b), keepWorst(keepWorst(nil, &b), &a)} {
		if rows[0].Alert.ID() != min(a.Alert.ID(), b.Alert.ID()) {
			t.Errorf("turbine %d comes first", rows[0].Alert.Key.Turbine)
		}
	}
}
