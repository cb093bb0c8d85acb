package client

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"github.com/windsnap/windsnap/api"
)

// TrendSearch asks for trends. Only Sensors is needed: the rest default to every turbine's last 30 days, in steps of ten minutes.
type TrendSearch struct {
	Sensors      []string // Such as "gearbox bearing temp 3", or "gearbox temps".
	Farm         int
	Turbines     []string // Numbers or names.
	Since, Until api.Time
	Step         string // Such as "1h". One that trends can't have is rounded up.
}

func (s TrendSearch) query(format string) url.Values {
	return apiQuery("sensor", s.Sensors, "farm", s.Farm, "turbine", s.Turbines, "since", s.Since, "until", s.Until, "step", s.Step, "format", format)
}

// Trends returns what some sensors did over time.
func (a *API) Trends(ctx context.Context, s TrendSearch) (api.Trends, error) {
	return apiGet[api.Trends](ctx, a, "/trends", s.query(""))
}

// ExportTrends is Trends as a file: "json", "csv", "excel" or "parquet". Reading fails if it is cut short.
func (a *API) ExportTrends(ctx context.Context, s TrendSearch, format string) (io.ReadCloser, error) {
	return a.Get(ctx, "/trends", s.query(format))
}

// ImportTrends adds old ten-minute values.
func (a *API) ImportTrends(ctx context.Context, rows []api.TrendRow) (api.TrendsImported, error) {
	return apiSafe[api.TrendsImported](ctx, a, http.MethodPost, "/trends", api.TrendImport{Rows: rows})
}
