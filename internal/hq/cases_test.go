package hq_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func (r *rig) upload(data []byte) model.CaseFile {
	return model.CaseFile{Name: "f", Size: int64(len(data)), SHA256: fmt.Sprintf("%x", sha256.Sum256(data)), Number: must.Get(r.any().StoreFile(r.Context(), data))}
}

func (r *rig) putCase(c *model.Case) error {
	return r.any().ChangeCase(r.Context(), c.ID, func(*model.Case) (*model.Case, error) { return c, nil })
}

func TestRetentionSparesAllOfACaseOnHold(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		rule, f, start := r.rule(gearboxRule), r.connected(1), sample.Now()-48*sample.Hour
		saved := func(turbine int, after sample.Time) *assemble.Scope {
			scope := r.alert(rule, 1, turbine, start+after)
			scope.Alert.Snapshot, scope.Alert.Cleared = fmt.Sprint("f1-s-", turbine, after), scope.Alert.Time+sample.Second
			f.seal(scope, scope.Window.To)
			f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
			f.awaitVerdict(scope, records.Complete, 1, promptly)
			return scope
		}
		earlier, added, takenIn, removed, other := saved(1, 0), saved(1, sample.Hour), saved(1, 2*sample.Hour), saved(1, 3*sample.Hour), saved(2, 2*sample.Hour)
		own := func(s *assemble.Scope) []model.CaseAlert {
			return []model.CaseAlert{{ID: s.Alert.ID(), Turbine: s.Alert.Key.Turbine, Rule: rule.ID, Time: s.Alert.Time, Until: sample.Forever}}
		}
		data := make([]byte, 2_500_000)
		must.Get(rand.Read(data))
		kept, expiring, unlisted := r.upload(data), r.upload([]byte("old")), r.upload([]byte("cut short"))
		held := &model.Case{ID: "c1", Farm: 1, Hold: true, Closed: true, Added: own(added), LeftOut: []records.AlertID{removed.Alert.ID()}, Files: []model.CaseFile{kept}}
		r.check(r.putCase(held))
		r.check(r.putCase(&model.Case{ID: "c2", Farm: 1, Closed: true, Added: own(other), Files: []model.CaseFile{expiring}}))
		r.check(r.putCase(&model.Case{ID: "c3", Farm: 1, Added: own(other)}))
		count := r.served(r.picture(r.any(), takenIn, 1))

		r.powerOff(r.machines...) // That lets days pass quickly.
		time.Sleep(48 * time.Hour)
		for _, m := range r.machines {
			r.boot(m)
		}
		r.settle()
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, RetentionDays: 1}))
		time.Sleep(2 * time.Minute)

		for _, m := range r.machines {
			for i, scope := range []*assemble.Scope{earlier, removed, other} {
				if _, err := m.Alert(r.Context(), scope.Alert.ID()); !errors.Is(err, model.ErrNotFound) {
					r.Errorf("alert %d, with no hold: %v", i, err)
				}
			}
			for _, scope := range []*assemble.Scope{added, takenIn} {
				if got := r.served(r.picture(m, scope, 1)); got != count || count == 0 {
					r.Errorf("a held snapshot has %d samples of %d", got, count)
				}
			}
			if all := must.Get(m.Cases()); len(all) != 2 || all[0].ID != "c1" || all[1].ID != "c3" || !bytes.Equal(must.Get(m.ReadFile("c1", kept)), data) {
				r.Errorf("the cases are %+v, or the held file has changed", all)
			}
			for _, file := range []model.CaseFile{expiring, unlisted} {
				if _, err := m.ReadFile("", file); !errors.Is(err, model.ErrNotFound) {
					r.Errorf("a file of %d bytes that no case has: %v", file.Size, err)
				}
			}
		}
		if err := r.putCase(&model.Case{ID: "c4", Farm: 1, Files: []model.CaseFile{unlisted}}); !errors.Is(err, model.ErrRefused) {
			r.Errorf("listing a file that has gone: %v", err)
		}

		held.Hold, held.Closed = false, false
		r.check(r.putCase(held))
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 2}))
		time.Sleep(2 * time.Minute)
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 3, RetentionDays: 1}))
		time.Sleep(2 * time.Minute)
		if alerts, gone, err := held.Alerts(r.Context(), r.any(), always, model.All); len(alerts) > 0 || len(gone) != 1 || err != nil {
			r.Errorf("with its hold lifted, it has %d alerts, and %d are gone: %v", len(alerts), len(gone), err)
		}
	})
}
