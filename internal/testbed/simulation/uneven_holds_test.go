package simulation

import (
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
