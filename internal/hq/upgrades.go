package hq

import (
	"context"
	"math"
	"reflect"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/rollout"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	orderEvery = time.Second
	// mostWants is more than a farm asks for at once.
	mostWants = 16
)

// Upgrader implements model.HasUpgrader.
func (h *HQ) Upgrader() model.Upgrader { return h.desk() }

func (h *HQ) desk() *rollout.Desk {
	return &rollout.Desk{Index: h.archive, Update: h.update, RestoredAt: h.restoredAt, Log: h.log, Farms: func() map[int]bool {
		v := h.view()
		if v == nil {
			return nil
		}
		farms := map[int]bool{}
		for _, farm := range v.config.Catalog.Farms {
			farms[farm.ID] = v.farms[farm.ID].LinkUp(sample.Now())
		}
		return farms
	}}
}

// upgrading is a session's part in its farm's upgrades.
type upgrading struct {
	begin sync.Once
	mu    sync.Mutex // Held while a report is stored.
	at    sample.Time
}

// takeUpgrade ends the connection for no fault of the archive's, since alerts need it. The farm repeats itself.
func (s *session) takeUpgrade(up *records.UpgradeUp) {
	desk := s.hq.desk()
	if up.Report != nil {
		s.upgrading.mu.Lock()
		if up.Report.At > s.upgrading.at && desk.Note(s.ctx, s.farm, up.Report) == nil {
			s.upgrading.at = up.Report.At
			s.upgrading.begin.Do(func() { s.work.Go(func() { s.sendOrders(s.ctx, desk) }) }) // That write shows that this machine is up to date.
		}
		s.upgrading.mu.Unlock()
	}
	for _, part := range up.Wants[:min(len(up.Wants), mostWants)] {
		var err error
		if part.Data, err = desk.Part(part.Sum, part.Number); err != nil {
			s.log.Warn("could not read a package", "error", err)
		}
		// Every other message goes first.
		if err := s.conn.Send(records.Marshal(records.Down{Upgrade: &records.UpgradeDown{Part: &part}}), satlink.Bulk, math.MaxInt64); err != nil {
			s.end(err)
		}
	}
}

func (s *session) sendOrders(ctx context.Context, desk *rollout.Desk) {
	var sent records.UpgradeDown
	for ok := true; ok; ok = chans.Sleep(ctx, orderEvery) {
		if order, err := desk.Order(s.farm); err == nil && s.hq.view() != nil && !reflect.DeepEqual(&order, sent.Order) {
			sent = records.UpgradeDown{Order: &order, Count: sent.Count + 1}
			s.sendPacked(records.Pack(records.Down{Upgrade: &sent}), satlink.Tail)
		}
	}
}
