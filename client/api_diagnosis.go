package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/windsnap/windsnap/api"
)

// GridReport returns a page that needs no server or, with the format "json", an api.GridReport.
func (a *API) GridReport(ctx context.Context, at api.Time, format string) (io.ReadCloser, error) {
	return a.Get(ctx, "/grid-report", apiQuery("at", at, "format", format))
}

// Departures says which of an alert's streams moved first.
func (a *API) Departures(ctx context.Context, alert string) (api.Departures, error) {
	return apiSafe[api.Departures](ctx, a, http.MethodGet, "/alerts/"+url.PathEscape(alert)+"/departures", nil)
}

// TryOnVerdicts says which of a rule's reviewed alerts another text would keep.
func (a *API) TryOnVerdicts(ctx context.Context, rule int, text string) (api.VerdictsTried, error) {
	return apiSafe[api.VerdictsTried](ctx, a, http.MethodPost, fmt.Sprintf("/rules/%d/try", rule), api.VerdictsRequest{Text: text})
}
