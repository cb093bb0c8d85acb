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
