package model

import (
	"context"

	"github.com/windsnap/windsnap/api"
)

// Upgrader is headquarters' end of the farms' upgrades. Each change that it won't make is an ErrRefused.
type Upgrader interface {
	Show() (api.Upgrades, error)
	AddPackage(ctx context.Context, file []byte) (api.Package, error)
	// Start is given a request with both its times.
	Start(ctx context.Context, req api.UpgradeRequest, who string) error
	// Stop returns the release of the upgrade that it has stopped.
	Stop(ctx context.Context, who string) (string, error)
	// GoBack and MakeFinal return the farms that they have ordered to.
	GoBack(ctx context.Context, farms []int, who string) ([]int, error)
	MakeFinal(ctx context.Context, farms []int) ([]int, error)
}

// HasUpgrader is implemented by the Backend of headquarters.
type HasUpgrader interface{ Upgrader() Upgrader }
