package client

import (
	"context"
	"net/url"

	"github.com/windsnap/windsnap/api"
)

// Handover says what is down, active, shelved and not watched. It looks for missed alerts from a time on or, with zero, in the last 12 hours.
func (a *API) Handover(ctx context.Context, since api.Time) (api.Handover, error) {
	query := url.Values{}
	if since != 0 {
		query.Set("since", since.String())
	}
	return apiGet[api.Handover](ctx, a, "/handover", query)
}
