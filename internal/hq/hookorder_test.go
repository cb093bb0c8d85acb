package hq_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAfterAnOutageAWebhookHearsEachAlertsEventsInOrder(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		want := []string{api.HookAlertRaised, api.HookSnapshotSaved, api.HookAlertCleared}
		hook, rule, f := r.listen(want...), r.rule(oilRule), r.connected(1)
		hook.locked(func() { hook.open = false })
		var scopes []*assemble.Scope
		for turbine := 1; turbine <= 2; turbine++ {
			scope := r.alert(rule, 1, turbine, sample.Now()-sample.Minute)
			f.raise(scope)
			f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
			f.awaitVerdict(scope, records.Complete, 1, promptly)
			f.wait(20 * time.Second)
			scope.Alert.Rev, scope.Alert.Cleared = 1, sample.Now()
			f.raise(scope)
			f.wait(20 * time.Second)
			scopes = append(scopes, scope)
		}
		hook.locked(func() { hook.open = true })
		f.wait(10 * time.Minute)
		for _, scope := range scopes {
			var got []string
			for _, d := range hook.about(scope) {
				got = append(got, d.Event)
			}
			if !slices.Equal(got, want) {
				r.Errorf("of turbine %d it heard %v", scope.Alert.Key.Turbine, got)
			}
		}
	})
}
