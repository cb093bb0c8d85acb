package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge"
)

// dropEveryLedger begins the farm's ledger again at 50 s, with no disk lost, while its link is down.
func (r *run) dropEveryLedger() {
	r.add(fault{kind: linkDown, farm: 1, at: second, length: 70 * second})
	r.at(50*second, r.dropLedgers)
}

func (r *run) dropLedgers() {
	for _, m := range r.groups[1].machines {
		defer r.stop(m, kill)()
		must.Get(edge.DropLedger(m.disk, dataDir, 1, false))
	}
}

func TestDroppingALedgerKeepsItsSnapshotsByHandAndShelves(t *testing.T) {
	var asked api.Alert
	playUnchecked(t, small(rawLimit), func(r *run) {
		r.dropEveryLedger()
		r.at(10*second, func() {
			asked = r.ask(1, api.SnapshotRequest{Turbines: []int{2}})
			must.Get(r.groups[1].api.Shelve(r.ctx, api.Shelf{Farm: 1, Turbine: 1, Reason: "crew", Until: api.Time(r.origin + 60*minute)}))
		})
	}, func(r *run) {
		for _, g := range r.groups {
			if a, err := g.api.Alert(r.ctx, asked.ID); err != nil || a.State != api.Complete {
				r.Fatalf("in group %d, the snapshot is %q: %v", g.farm, a.State, err)
			}
			if shelves := must.Get(g.api.Shelves(r.ctx)); len(shelves) != 1 {
				r.Errorf("group %d has the shelves %+v", g.farm, shelves)
			}
		}
		r.wantByHand(asked, sensorsEach)
	})
}

func TestASnapshotByHandOutlivesARestoreThatLosesItsCatalogue(t *testing.T) {
	var asked api.Alert
	playUnchecked(t, small(), func(r *run) {
		r.loseSite(5*second, 80*second, 90*second)
		r.at(7*second, r.addTurbine)
		r.at(40*second, func() { asked = r.ask(0, api.SnapshotRequest{Turbines: []int{2}}) })
	}, func(r *run) {
		if a := must.Get(r.groups[0].api.Alert(r.ctx, asked.ID)); a.State != api.Complete || a.Revision != 1 {
			r.Fatalf("revision %d is %s", a.Revision, a.State)
		}
		r.wantByHand(asked, sensorsEach)
	})
}

func TestARecordWhoseRuleARestoreHasLostComesBackAsOneRevision(t *testing.T) {
	s := small()
	s.trip(rawLimit, 1, 1, 40*second)
	playUnchecked(t, s, func(r *run) {
		r.loseSite(5*second, 80*second, 90*second)
		r.at(7*second, func() {
			must.Get(r.groups[0].api.AddRule(r.ctx, api.RuleRequest{Name: rawLimit.name, Text: rawLimit.text, Confirm: true}))
		})
	}, func(r *run) {
		if alerts := r.list(r.groups[0]); len(alerts) != 1 || alerts[0].State != api.Complete || alerts[0].Revision != 1 {
			r.Errorf("the alerts are %+v", alerts)
		}
	})
}
