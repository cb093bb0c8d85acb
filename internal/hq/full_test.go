package hq_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestAFullHeadquartersTakesRetentionAndKeepsReviews(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, old := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now())
		old.Alert.Cleared = sample.Now()
		f.send(records.Up{Alerts: []records.Alert{*old.Alert}, Pieces: r.pieces(old, 1, always)})
		f.awaitVerdict(old, records.Complete, 1, promptly)
		note := func(model.Review) (model.Review, error) { return model.Review{Note: "cracked bearing"}, nil }
		r.check(r.any().Review(r.Context(), []records.AlertID{old.Alert.ID()}, note))
		r.powerOff(r.machines...)
		time.Sleep(48 * time.Hour)
		r.boot(r.machines[0])
		r.witnessDate()
		time.Sleep(5 * time.Minute)

		r.any().disk.SetFree(100 << 20)
		r.edit(model.Edit{Access: (&access.State{}).Encode()})
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, RetentionDays: 1}))
		time.Sleep(2 * time.Minute)
		if _, err := r.any().Alert(r.Context(), old.Alert.ID()); !errors.Is(err, model.ErrDeleted) || !strings.Contains(err.Error(), "cracked bearing") {
			r.Errorf("asking for the alert: %v", err)
		}
	})
}
