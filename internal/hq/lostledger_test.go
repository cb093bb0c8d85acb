package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnAlertOfALostLedgerDoesNotStayProvisional(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.farm(1)
		scope.Alert.Standing = records.Provisional
		f.connect(r.any(), records.Hello{Config: r.any().Config().Version})
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: r.any().Config().Version}})
		f.raise(scope)
		f.wait(time.Minute)
		f.connect(r.any(), records.Hello{})
		f.wait(time.Minute)
		f.send(records.Up{Forgotten: []records.AlertID{scope.Alert.ID()}})
		if a := must.Get(r.any().Alert(r.Context(), scope.Alert.ID())); a.Standing != records.Unjudged || a.StandingReason != records.LedgerLostReason || a.Cleared == 0 {
			r.Errorf("it is %+v", a)
		}
	})
}
