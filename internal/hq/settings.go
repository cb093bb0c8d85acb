package hq

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A session keeps the version in force in its farm's ledger, and edges move to that by themselves (edge/settings.go).
// Their health shows how that goes: a version is proven once they all have it, and undone if one fails with it before.

// longDown is when a version is no longer kept waiting for an edge. One that restarts is down too.
const longDown = 10 * sample.Minute

const regainPause = 30 * time.Second

// noSettings is in force when every version has been undone.
var noSettings = records.FarmSettings{At: 1, Proven: true}

type settingsRecord = index.Record[model.SettingsChange]

// settingsSupply is what a session has done about its farm's settings.
type settingsSupply struct {
	sent     records.SentSettings
	delivery delivery
	isAsked  bool // For those that headquarters has lost.
}

// SettingsHistory implements model.SettingsKeeper.
func (h *HQ) SettingsHistory(farm int) ([]model.SettingsChange, error) {
	all, err := index.All[model.SettingsChange](h.archive, index.Settings.Range(uint64(farm)))
	var out []model.SettingsChange
	for _, record := range slices.Backward(all) {
		out = append(out, *record.Value)
	}
	return out, err
}

// lastSettings returns a farm's latest version, and the one in force. Either may have no Value.
func (h *HQ) lastSettings(farm int) (latest, inForce settingsRecord, failed error) {
	err := h.archive.ScanBack(index.Settings.Range(uint64(farm)), func(key, raw []byte) bool {
		var record settingsRecord
		if record, failed = index.Decode[model.SettingsChange](slices.Clone(key), slices.Clone(raw)); failed != nil {
			return false
		}
		if latest.Value == nil {
			latest = record
		}
		if record.Value.Undone == "" {
			inForce = record
		}
		return inForce.Value == nil
	})
	return latest, inForce, errors.Join(err, failed)
}

// AddSettings implements model.SettingsKeeper.
func (h *HQ) AddSettings(ctx context.Context, farm int, change model.SettingsChange) error {
	v := h.view()
	if v == nil {
		return errCatchingUp
	}
	if err := h.needRelease6(ctx, v, "keeping a farm's settings here", []int{farm}); err != nil {
		return err
	}
	return h.appendSettings(ctx, farm, func(history []model.SettingsChange) ([]model.SettingsChange, error) {
		if change.Version != len(history)+1 {
			return nil, model.ErrConflict
		}
		change.At = sample.Now()
		for _, earlier := range history {
			change.At = max(change.At, earlier.At+1)
		}
		return []model.SettingsChange{change}, nil
	})
}

// appendSettings stores the versions that next makes of the history. Versions have no gaps, so that two can't both follow one.
func (h *HQ) appendSettings(ctx context.Context, farm int, next func(history []model.SettingsChange) ([]model.SettingsChange, error)) error {
	return h.update(ctx, func(b *archive.Batch) error {
		history, err := h.SettingsHistory(farm)
		if err != nil {
			return err
		}
		changes, err := next(history)
		for i, change := range changes {
			change.Version = len(history) + 1 + i
			key := index.Settings.Key(uint64(farm), uint64(change.Version))
			b.If = append(b.If, archive.Condition{Key: key, Absent: true})
			index.Set(b, key, &change)
		}
		return err
	})
}

// Bundle implements model.Bundler.
func (h *HQ) Bundle(ctx context.Context, farm int, ask records.BundleAsk) (*records.BundlePart, error) {
	answer, err := h.askIfUp(ctx, farm, records.Ask{Bundle: &ask})
	if err != nil {
		return nil, err
	}
	return given(answer.Bundle, farm)
}

func (s *session) supplySettings(now sample.Time) error {
	supply, health := &s.steward.settings, &s.steward.record.Health
	if s.steward.healthAt == 0 {
		return nil
	}
	latest, inForce, err := s.hq.lastSettings(s.farm)
	if err != nil {
		return err
	}
	if isKnown, err := s.hq.knowsSettings(s.farm, health.Settings.At); err != nil {
		return err
	} else if !isKnown {
		if !supply.isAsked {
			supply.isAsked = true
			s.work.Go(s.regainSettings)
		}
		return nil
	} else if latest.Value == nil {
		return nil
	}
	want := noSettings
	if inForce.Value != nil {
		if judged := judgeSettings(*inForce.Value, health, s.steward.healthAt); judged != *inForce.Value {
			return s.storeJudged(inForce, judged, health)
		}
		want = inForce.Value.FarmSettings
	}
	isNew := want != supply.sent.Settings // The last may be on its way, whatever the health shows.
	if isNew {
		supply.delivery = delivery{}
	}
	if (health.Settings != want.Brief() || isNew && supply.sent.Sent != 0) && supply.delivery.due(0, now) {
		supply.sent = records.SentSettings{Sent: max(now, supply.sent.Sent+1), Settings: want}
		s.sendPacked(records.Pack(records.Down{Settings: &supply.sent}), satlink.Tail)
	}
	return nil
}

// judgeSettings returns a version with what a farm's health shows of it.
func judgeSettings(change model.SettingsChange, health *records.Health, now sample.Time) model.SettingsChange {
	if change.Proven {
		return change
	}
	have, awaited := 0, 0
	for _, edge := range health.Edges {
		switch {
		case edge.Settings.Undone == change.At:
			change.Undone = fmt.Sprintf("on %.64s, %.500s", edge.Name, edge.Settings.Why)
			return change
		case edge.Settings.Kept == change.At:
			have++
		case edge.State != "down" || edge.Since == 0 || now-edge.Since < longDown:
			awaited++
		}
	}
	change.Proven = awaited == 0 && 2*have > len(health.Edges)
	return change
}

// undoSkipped undoes, with a version, those before it that the failed edge never had. The admin may have replaced them as mistakes.
func (s *session) undoSkipped(b *archive.Batch, undone *model.SettingsChange, health *records.Health) error {
	failed := slices.IndexFunc(health.Edges, func(e records.EdgeHealth) bool { return e.Settings.Undone == undone.At })
	all, err := index.All[model.SettingsChange](s.hq.archive, index.Settings.Range(uint64(s.farm)))
	for _, record := range slices.Backward(all) {
		switch change := *record.Value; {
		case change.Version >= undone.Version || change.Undone != "":
		case change.Proven || change.At <= health.Edges[failed].Settings.Kept:
			return err
		default:
			change.Undone = fmt.Sprintf("with version %d, which had replaced it before all edges had taken it", undone.Version)
			b.If = append(b.If, record.Unchanged())
			index.Set(b, record.Key, change)
		}
	}
	return err
}

func (s *session) storeJudged(old settingsRecord, judged model.SettingsChange, health *records.Health) error {
	b := archive.Batch{If: []archive.Condition{old.Unchanged()}}
	if index.Set(&b, old.Key, judged); judged.Undone != "" {
		if err := s.undoSkipped(&b, &judged, health); err != nil {
			return err
		}
	}
	err := s.hq.write(s.ctx, &b)
	if errors.Is(err, archive.ErrConflict) {
		return nil
	} else if err == nil && judged.Undone != "" {
		s.log.Warn("a farm has undone a change of its settings", "farm", s.farm, "version", judged.Version, "why", judged.Undone)
	}
	return err
}
