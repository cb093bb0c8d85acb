package client

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/windsnap/windsnap/api"
)

// FarmSettings returns what headquarters keeps of a farm's settings, with their history.
func (a *API) FarmSettings(ctx context.Context, farm int) (api.FarmSettings, error) {
	return apiGet[api.FarmSettings](ctx, a, fmt.Sprintf("/farms/%d/settings", farm), nil)
}

// SetFarmSettings replaces them. It returns before any edge has taken them.
func (a *API) SetFarmSettings(ctx context.Context, farm int, r api.SettingsRequest) (api.FarmSettings, error) {
	return apiCall[api.FarmSettings](ctx, a, apiRequest{method: http.MethodPut, path: fmt.Sprintf("/farms/%d/settings", farm), body: r, repeatable: r.Latest != nil})
}

// Bundle returns a zip with the logs, health, settings and profiles of a farm's edges or, if one is named, of that.
func (a *API) Bundle(ctx context.Context, farm int, edge string) (io.ReadCloser, error) {
	return a.Get(ctx, fmt.Sprintf("/farms/%d/bundle", farm), apiQuery("edge", edge))
}
