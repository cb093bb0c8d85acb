package hq

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// After a restore, a farm may have a version of its settings that headquarters lacks, and gives that back. An admin may have
// made others meanwhile, in ignorance of it. What those changed is then made again on top of it.

// knowsSettings reports whether a farm's history has the version of some date.
func (h *HQ) knowsSettings(farm int, at sample.Time) (knows bool, failed error) {
	if at <= noSettings.At {
		return true, nil
	}
	err := h.archive.ScanBack(index.Settings.Range(uint64(farm)), func(key, raw []byte) bool {
		var record settingsRecord
		record, failed = index.Decode[model.SettingsChange](key, raw)
		knows = failed == nil && record.Value.At == at
		return failed == nil && !knows
	})
	return knows, errors.Join(err, failed)
}

func (s *session) regainSettings() {
	for {
		answer, err := s.hq.ask(s.ctx, s.farm, records.Ask{Settings: true})
		if err == nil && answer.Settings != nil {
			err = s.hq.appendSettings(s.ctx, s.farm, func(history []model.SettingsChange) ([]model.SettingsChange, error) {
				return regainedSettings(history, *answer.Settings, fmt.Sprint("farm ", s.farm), sample.Now())
			})
		}
		if err == nil || s.ctx.Err() != nil {
			return
		}
		if s.log.Warn("could not take back a farm's settings", "farm", s.farm, "error", err); !chans.Sleep(s.ctx, regainPause) {
			return
		}
	}
}

// regainedSettings returns the versions to add to a history, which has the newest first.
func regainedSettings(history []model.SettingsChange, given records.FarmSettings, by string, now sample.Time) ([]model.SettingsChange, error) {
	if given.At <= noSettings.At || slices.ContainsFunc(history, func(c model.SettingsChange) bool { return c.At == given.At }) {
		return nil, nil
	} else if given.At > now+sample.Hour {
		return nil, errors.New("they are dated in the future")
	}
	back := model.SettingsChange{FarmSettings: given, By: by}
	back.Note = fmt.Sprintf("Headquarters had lost this, which was version %d, and the farm has given it back.", given.Version)
	farms, err := settings.ParseFarm(given.Text)
	if err != nil {
		back.Text, back.Undone = "", "since it can't be read"
		return []model.SettingsChange{back}, nil //nolint:nilerr // It must not keep later versions from the farm.
	}
	inForceAt := func(at sample.Time) model.SettingsChange {
		i := slices.IndexFunc(history, func(c model.SettingsChange) bool { return c.Undone == "" && c.At <= at })
		if i < 0 {
			return model.SettingsChange{}
		}
		return history[i]
	}
	later := inForceAt(sample.Forever)
	if later.At < given.At {
		return []model.SettingsChange{back}, nil
	}
	base, errOfBase := settings.ReadFarm(inForceAt(given.At).Text)
	admins, err := settings.ReadFarm(later.Text)
	merged := farms.WithChanges(base, admins)
	again := model.SettingsChange{FarmSettings: records.FarmSettings{At: max(now, later.At+1), Text: merged.Text()}, By: later.By}
	again.Note = fmt.Sprintf("The changes of version %d again, on top of the version that the farm has given back.", later.Version)
	if _, clash := settings.ParseFarm(again.Text); clash != nil {
		again.Text, again.Note = later.Text, fmt.Sprintf("Version %d again. It doesn't fit the version that the farm has given back, and replaces that one's %s.",
			later.Version, strings.Join(admins.Changes(farms), ", "))
	}
	return []model.SettingsChange{back, again}, errors.Join(errOfBase, err)
}
