package hq_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func TestAnAlertHasItsOwnCatalogueThoughAnotherRuleHasItsNumbers(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.changeAccess([]string{"kept"})
		other := r.rule("read power | warn if above 3000")
		r.cat = new(*r.cat)
		r.cat.Version++
		ran := snapshottest.Rule(r, r.cat, other.ID, oilRule)
		ran.Version = other.Version
		f, scope := r.connected(1), r.alert(ran, 1, 1, sample.Now())
		scope.Alert.RuleSum = ran.Sum()
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.giveBack(ran)
		f.awaitVerdict(scope, records.Complete, 2, time.Minute)
		var got api.Catalog
		r.check(json.NewDecoder(r.any().get("kept", api.Prefix+"/alerts/"+scope.Alert.ID().String()+"/catalog").Body).Decode(&got))
		if got.Version != ran.Catalog {
			r.Errorf("it has version %d, want %d; the other rule has %d", got.Version, ran.Catalog, other.Catalog)
		}
	})
}
