package client

import (
	"context"
	"io"
)

// ExportOptions chooses how an export is written. docs/exports.md describes the formats.
type ExportOptions struct {
	Format  string // "csv", "excel", "parquet" or "comtrade".
	Decimal string // "comma" gives CSV decimal commas, and semicolons between its cells.
	Full    bool   // A zip also has reviews, notes, and every farm's layout.
}

// Export returns a zip of the samples, with a manifest. Reading fails if it is cut short.
func (a *API) Export(ctx context.Context, r SampleRequest, o ExportOptions) (io.ReadCloser, error) {
	var full *bool
	if o.Full {
		full = &o.Full
	}
	return a.getSamples(ctx, r, "/export", "format", o.Format, "decimal", o.Decimal, "full", full)
}

// ExportAlerts returns as CSV all the alerts that a search finds, whatever its Limit.
// The format is "excel", which is the default, or "csv".
func (a *API) ExportAlerts(ctx context.Context, s AlertSearch, o ExportOptions) (io.ReadCloser, error) {
	return a.Get(ctx, "/alerts.csv", s.search("format", o.Format, "decimal", o.Decimal))
}
