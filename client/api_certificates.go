package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/windsnap/windsnap/api"
)

// JoinCodes lists the codes that can still admit a machine.
func (a *API) JoinCodes(ctx context.Context) ([]api.JoinCode, error) {
	return apiGet[[]api.JoinCode](ctx, a, "/codes", nil)
}

// AddJoinCode makes a code, which only this answer shows.
func (a *API) AddJoinCode(ctx context.Context, code api.JoinCode) (api.JoinCode, error) {
	return apiOnce[api.JoinCode](ctx, a, http.MethodPost, "/codes", code)
}

// RevokeJoinCode ends a code. Machines that it has admitted stay.
func (a *API) RevokeJoinCode(ctx context.Context, id string) error {
	return a.remove(ctx, "/codes/", id)
}

// Certificates lists the machines and gateways that have been given one.
func (a *API) Certificates(ctx context.Context) ([]api.Certificate, error) {
	return apiGet[[]api.Certificate](ctx, a, "/certificates", nil)
}

// AddGateway signs a gateway's certificate.
func (a *API) AddGateway(ctx context.Context, req api.GatewayRequest) (api.Certificate, error) {
	return apiOnce[api.Certificate](ctx, a, http.MethodPost, "/certificates", req)
}

// RevokeCertificate ends the certificates of a farm's machine or gateway or, with farm
// zero, of a headquarters machine.
func (a *API) RevokeCertificate(ctx context.Context, farm int, name string) error {
	return a.remove(ctx, fmt.Sprintf("/certificates/%d/", farm), name)
}

// BrowserAuthority returns the certificate for browsers to trust.
func (a *API) BrowserAuthority(ctx context.Context) (api.BrowserAuthority, error) {
	return apiGet[api.BrowserAuthority](ctx, a, "/certificates/browser", nil)
}
