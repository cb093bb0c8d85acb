package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

// Only the first edge still has what the snapshot asks for, and the link is down.
func TestAnEdgeIsRetiredStraightAfterARequestForWhatOnlyItHas(t *testing.T) {
	s := small()
	none := new(int64(0))
	s.holdMB, s.turbines, s.hz = none, 1, 2
	s.gateways = []habit{{protocol: line, components: slices.Clone(components), every: 500 * milli}}
	s.add(away(kill, 1, 1_000, 3_000), fault{kind: linkDown, at: milli, length: 260 * second, farm: 1})
	play(t, s, func(r *run) {
		r.at(2*second, func() { r.holdMB = nil }) // A machine takes it as it starts.
		r.at(4*second, func() { r.holdMB = none })
		r.at(220*second+300*milli, func() {
			edges := r.groups[1].machines
			_, err := edges[1].api.TakeSnapshot(r.ctx, api.SnapshotRequest{Farm: 1, Sensors: "everything", At: api.Time(r.origin + 60*second)})
			r.check(err)
			edges[0].retiring = true
			r.insist(func() error { return edges[1].api.Retire(r.ctx, edges[0].name) })
		})
		r.at(320*second, func() {})
	}, func(r *run) {
		found, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{ByHand: true})
		r.check(err)
		if len(found) != 1 {
			r.Fatalf("headquarters has %d snapshots by hand", len(found))
		}
		if missing := r.picture(found[0]).Missing; len(missing) > 0 {
			r.Errorf("%d spans are missing, the first as %s", len(missing), missing[0].Reason)
		}
	})
}

// Each sensor has times of its own, so none has a sample just where the log's entries end.
func TestNoSensorIsSilentBesideWhatABudgetHasDropped(t *testing.T) {
	for _, wobbles := range []bool{false, true} {
		t.Run(fmt.Sprint("wobbles ", wobbles), func(t *testing.T) {
			s := small()
			s.holdMB, s.turbines, s.hz = new(int64(0)), 1, 2
			s.gateways = []habit{{protocol: line, components: slices.Clone(components), every: 300 * milli, most: 7, ownStamps: true, wobbles: wobbles}}
			var asked api.Alert
			play(t, s, func(r *run) {
				r.at(120*second, func() {
					asked = r.ask(0, api.SnapshotRequest{Turbines: []int{1}, At: api.Time(r.origin + 115*second), BeforeSeconds: new(110.0), AfterSeconds: new(0.0)})
				})
				r.at(150*second, func() {})
			}, func(r *run) {
				missing := r.picture(asked).Missing
				if i := slices.IndexFunc(missing, func(m api.Missing) bool { return m.Reason != "hold_full" }); i >= 0 || len(missing) == 0 {
					r.Errorf("of %d missing spans, this is not hold_full: %+v", len(missing), missing[max(i, 0):min(i+1, len(missing))])
				}
			})
		})
	}
}
