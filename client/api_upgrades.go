package client

import (
	"context"
	"net/http"

	"github.com/windsnap/windsnap/api"
)

// Upgrades returns the packages, the latest upgrade, and what each farm runs.
func (a *API) Upgrades(ctx context.Context) (api.Upgrades, error) {
	return apiGet[api.Upgrades](ctx, a, "/upgrades", nil)
}

// AddPackage gives headquarters the bytes of a signed .upgrade file.
func (a *API) AddPackage(ctx context.Context, file []byte) (api.Package, error) {
	return apiCall[api.Package](ctx, a, apiRequest{method: http.MethodPost, path: "/upgrades/packages", body: api.PackageFile{Data: file}, repeatable: true})
}

// StartUpgrade begins the first stage, and returns.
func (a *API) StartUpgrade(ctx context.Context, req api.UpgradeRequest) (api.Upgrades, error) {
	return apiCall[api.Upgrades](ctx, a, apiRequest{method: http.MethodPost, path: "/upgrades", body: req})
}

// StopUpgrade begins no more farms, and has those go back that are half way.
func (a *API) StopUpgrade(ctx context.Context) (api.Upgrades, error) {
	return apiCall[api.Upgrades](ctx, a, apiRequest{method: http.MethodPost, path: "/upgrades/stop"})
}

// UndoUpgrade has some farms, or all that can, go back to the release that they have kept.
func (a *API) UndoUpgrade(ctx context.Context, farms ...int) (api.Upgrades, error) {
	return apiCall[api.Upgrades](ctx, a, apiRequest{method: http.MethodPost, path: "/upgrades/back", body: api.UpgradeFarms{Farms: farms}})
}

// FinishUpgrade makes it final on some farms, or on all that are upgraded. They can't go back after that.
func (a *API) FinishUpgrade(ctx context.Context, farms ...int) (api.Upgrades, error) {
	return apiCall[api.Upgrades](ctx, a, apiRequest{method: http.MethodPost, path: "/upgrades/final", body: api.UpgradeFarms{Farms: farms}})
}
