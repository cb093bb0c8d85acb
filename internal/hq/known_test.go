//go:build known

package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// These are expected to fail: see known/README.md.

func TestKnownADiskImageRevivesNoTokenThatAFarmKnowsToBeRevoked(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.changeAccess([]string{"late"})
		image := r.any().disk.Crash(nil)
		r.changeAccess(nil, "late")
		ran := r.any().Config()
		time.Sleep(time.Minute)
		r.startOn(image)
		r.farm(1).running(ran)
		r.admits("after the farm", "")
	})
}

func TestKnownAnOldFarmsAlertIsNotShownUnderANewRuleWithItsNumbers(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		empty := r.any().disk.Crash(nil)
		alert := r.alert(r.rule(oilRule), 1, 1, sample.Now()).Alert
		r.startOn(empty)
		other, f := r.rule("read power | warn if above 3000"), r.farm(1)
		f.connect(r.any(), records.Hello{Release: records.OldestPeer})
		f.send(records.Up{Alerts: []records.Alert{*alert}})
		time.Sleep(time.Second)
		if shown, _ := r.any().RuleOf(alert); shown != nil && shown.Text == other.Text {
			t.Errorf("it is shown under %q", shown.Text)
		}
	})
}
