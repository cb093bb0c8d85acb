package state

import (
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Receipt returns what headquarters is believed to have of the alert.
func (a *Alert) Receipt(id records.AlertID) records.Receipt {
	return records.Receipt{Time: a.Time, Alert: id, Rev: a.Rev, State: a.State, Revision: a.Revision}
}

// unsave takes back that headquarters has some alerts' records, and opens their cuts again.
// What it still has of their samples may be from before late ones came, so all of that is compared.
func (a *applier) unsave(ids []records.AlertID) {
	if len(ids) == 0 || a.Config == nil {
		return
	}
	a.list(Late{}) // So that the source stages come to this edition.
	for _, id := range ids {
		a.revise(id, func(alert *Alert) {
			alert.State, alert.Revision, alert.Saved = "", 0, 0
			want := cut.Want{Edition: a.Index, Replaces: true}
			switch rule := a.Rules[alert.Watch]; {
			case alert.ByHand != nil:
				want.ByHand, alert.Checking = true, true
				a.want(alert.Snapshot, want, partsByHand(alert.ByHand))
			case rule != nil:
				want.Rule, alert.Checking = rule.ID, true
				parts, _ := a.partsOf(alert, alert.Lead)
				a.want(alert.Snapshot, want, parts)
				a.outdate(id, parts)
			}
		})
	}
}
