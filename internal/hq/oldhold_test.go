package hq_test

import (
	"errors"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// The hold comes while the upgraded machines are running, as from the last machine of a rolling upgrade.
func TestRetentionSparesAHoldThatRelease010Stored(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		rule, f := r.rule(gearboxRule), r.connected(1)
		saved := func(turbine int, snapshot string) *assemble.Scope {
			scope := r.alert(rule, 1, turbine, sample.Now()-48*sample.Hour)
			scope.Alert.Snapshot, scope.Alert.Cleared = snapshot, scope.Alert.Time+sample.Second
			f.seal(scope, scope.Window.To)
			f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
			f.awaitVerdict(scope, records.Complete, 1, promptly)
			return scope
		}
		held, other := saved(1, "f1-held-1"), saved(2, "f1-other-2")
		count := r.served(r.picture(r.any(), held, 1))

		// Machines that are off let days pass quickly.
		r.powerOff(r.machines...)
		time.Sleep(48 * time.Hour)
		for _, m := range r.machines {
			r.boot(m)
		}
		r.settle()
		r.check(r.any().HoldAsRelease010(r.Context(), held.Alert.Snapshot))
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, RetentionDays: 1}))
		time.Sleep(2 * time.Minute)

		for _, m := range r.machines {
			if _, err := m.Alert(r.Context(), other.Alert.ID()); !errors.Is(err, model.ErrNotFound) {
				r.Errorf("the alert with no hold: %v", err)
			}
			if a := must.Get(m.Alert(r.Context(), held.Alert.ID())); !a.Review.Hold {
				r.Errorf("the held alert is %+v", a)
			}
			if got := r.served(r.picture(m, held, 1)); got != count || count == 0 {
				r.Errorf("the held snapshot has %d samples of %d", got, count)
			}
		}
	})
}
