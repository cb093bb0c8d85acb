package model

import (
	"context"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// SettingsChange is one version in the history of a farm's settings. The latest that is not undone is in force.
type SettingsChange struct {
	records.FarmSettings
	By, Note string `cbor:",omitempty"`
	// Undone says on which edge it failed, and how.
	Undone string `cbor:",omitempty"`
}

// SettingsKeeper is implemented by the Backend of headquarters.
type SettingsKeeper interface {
	// SettingsHistory returns a farm's, newest first.
	SettingsHistory(farm int) ([]SettingsChange, error)
	// AddSettings dates a version and stores it. It fails with ErrConflict unless that is the next.
	AddSettings(ctx context.Context, farm int, change SettingsChange) error
}

// Bundler is implemented by a Backend that can ask the edges of the farms that it knows for support bundles.
type Bundler interface {
	Bundle(ctx context.Context, farm int, ask records.BundleAsk) (*records.BundlePart, error)
}
