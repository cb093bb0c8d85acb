package webtest

import (
	"context"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// The methods below are those of model.SettingsKeeper and model.Bundler.

func (b *Backend) SettingsHistory(farm int) ([]model.SettingsChange, error) {
	return read(b, func(s *State) []model.SettingsChange { return slices.Clone(s.Settings[farm]) }), nil
}

func (b *Backend) AddSettings(_ context.Context, farm int, change model.SettingsChange) error {
	return read(b, func(s *State) error {
		if change.Version != len(s.Settings[farm])+1 {
			return model.ErrConflict
		}
		if change.At = sample.Now() + sample.Time(change.Version); s.Settings == nil {
			s.Settings = map[int][]model.SettingsChange{}
		}
		s.Settings[farm] = slices.Insert(s.Settings[farm], 0, change)
		return nil
	})
}

func (b *Backend) Bundle(_ context.Context, _ int, ask records.BundleAsk) (*records.BundlePart, error) {
	files := read(b, func(s *State) []records.BundleFile { return s.Bundles[ask.Edge] })
	if files == nil {
		return nil, fmt.Errorf("%w: it is out of reach", model.ErrRefused)
	}
	packed := records.Pack(files)
	part := &records.BundlePart{Share: 1, Size: len(packed)}
	if !ask.Begin {
		part.Data = packed[ask.Offset:min(len(packed), ask.Offset+100)]
	}
	return part, nil
}
