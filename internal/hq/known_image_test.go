//go:build known

package hq_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This is expected to fail: see known/README.md.

func TestKnownAFarmThatIsPutBackHearsOfAWithdrawal(t *testing.T) {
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

func TestKnownAStaleFarmGrowsNoSetThatHadShrunkAgain(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		r.check(r.importingDoors("A", "B"))
		goBack := keep()
		r.check(r.importingDoors("A", "B", "C", "D"))
		stale := r.gets(2, nil)
		r.check(r.importingDoors("A", "B"))
		ran := r.gets(1, nil)
		goBack()
		r.gets(2, stale)
		if got := r.gets(1, ran).Catalog; got.Kinds[got.InUse()[0]].Count != 2 {
			r.Errorf("the set has %d sensors again", got.Kinds[got.InUse()[0]].Count)
		}
	})
}
