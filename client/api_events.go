package client

import (
	"context"
	"io"
	"net/url"

	"github.com/windsnap/windsnap/api"
)

// EventSearch asks for changes of codes, states and switches. The zero EventSearch gives every turbine's newest 100 of the last week.
type EventSearch struct {
	Farm            int
	Turbines        []string // Numbers or names.
	Sensors, Except []string // Such as "alarm code", or "status bit 7".
	Only            string   // "codes", which has states too, or "switches".
	// Codes are numbers or their words. An event matches if it is to or from one of them.
	Codes        []string
	Since, Until api.Time
	Limit        int
	Page         string // The Next of an earlier answer.
}

func (s EventSearch) query(format string) url.Values {
	return apiQuery("farm", s.Farm, "turbine", s.Turbines, "sensor", s.Sensors, "except", s.Except, "only", s.Only, "code", s.Codes,
		"since", s.Since, "until", s.Until, "limit", s.Limit, "page", s.Page, "format", format)
}

// Events returns a page of the turbines' event log.
func (a *API) Events(ctx context.Context, s EventSearch) (api.EventLog, error) {
	return apiGet[api.EventLog](ctx, a, "/events", s.query(""))
}

// ExportEvents is Events as a file: "json", "csv" or "excel".
func (a *API) ExportEvents(ctx context.Context, s EventSearch, format string) (io.ReadCloser, error) {
	return a.Get(ctx, "/events", s.query(format))
}
