package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/windsnap/windsnap/api"
)

// Gateways lists those that have credentials, or of which something is declared.
func (a *API) Gateways(ctx context.Context) ([]api.GatewayRecord, error) {
	return apiGet[[]api.GatewayRecord](ctx, a, "/gateways", nil)
}

// ChangeGateway declares those of a gateway's settings that are given.
func (a *API) ChangeGateway(ctx context.Context, g api.GatewayRecord) (api.GatewayRecord, error) {
	return apiSet[api.GatewayRecord](ctx, a, http.MethodPatch, fmt.Sprintf("/gateways/%d/%s", g.Farm, url.PathEscape(g.Name)), g)
}

// RemoveGateway forgets what is declared of a gateway that has no credentials left.
func (a *API) RemoveGateway(ctx context.Context, farm int, name string) error {
	return a.remove(ctx, fmt.Sprintf("/gateways/%d/", farm), name)
}
