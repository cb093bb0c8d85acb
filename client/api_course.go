package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/windsnap/windsnap/api"
)

// Course returns an alert's tested value from its fault's onset to its end, and its linked snapshots.
func (a *API) Course(ctx context.Context, alert string) (api.Course, error) {
	return apiGet[api.Course](ctx, a, "/alerts/"+url.PathEscape(alert)+"/course", nil)
}

// Budget says how much each farm may send of linked snapshots in a day.
func (a *API) Budget(ctx context.Context) (api.Budget, error) {
	return apiGet[api.Budget](ctx, a, "/budget", nil)
}

// SetBudget sets that.
func (a *API) SetBudget(ctx context.Context, b api.Budget) (api.Budget, error) {
	return apiSet[api.Budget](ctx, a, http.MethodPut, "/budget", b)
}
