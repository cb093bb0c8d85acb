package hq_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAFarmThatIsPutBackHearsOfAWithdrawal(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		withdrawn := *scope.Alert
		withdrawn.Rev, withdrawn.Standing, withdrawn.Cleared = 3, records.Withdrawn, sample.Now()
		f.send(records.Up{Alerts: []records.Alert{withdrawn}})
		f.raise(scope)
		if f.wait(promptly); !slices.ContainsFunc(f.forget(), func(d *records.Down) bool { return d.Ahead != nil }) {
			r.Error("it stays active at the farm alone")
		}
	})
}
