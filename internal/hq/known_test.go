package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestASearchBySubjectFindsTheAlertsOfARuleThatARestoreHadLost(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		image := r.any().disk.Crash(nil)
		ran := r.rule(oilRule)
		r.startOn(image)
		other := r.rule("read power | warn if above 3000")
		f, lost, own := r.connected(1), r.alert(ran, 1, 1, sample.Now()), r.alert(other, 1, 2, sample.Now())
		lost.Alert.RuleSum = ran.Sum()
		f.send(records.Up{Alerts: []records.Alert{*lost.Alert}, Pieces: r.pieces(lost, 1, always)})
		f.giveBack(ran)
		f.awaitVerdict(lost, records.Complete, 2, time.Minute)
		f.send(records.Up{Alerts: []records.Alert{*own.Alert}})
		for range 2 { // The lists are in use by the second time.
			for want, subjects := range map[records.AlertID][]listing.Subject{
				lost.Alert.ID(): {{Component: "gearbox"}, {Words: []string{"oil"}}},
				own.Alert.ID():  {{Words: []string{"power"}}},
			} {
				for _, subject := range subjects {
					if got := must.Get(r.any().Alerts(r.Context(), model.Query{Subject: subject})); len(got) != 1 || got[0].ID() != want {
						r.Errorf("%+v found %d alerts, and not only %s", subject, len(got), want)
					}
				}
			}
			f.wait(2 * time.Minute)
		}
	})
}
