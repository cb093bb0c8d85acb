package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/url"

	"github.com/windsnap/windsnap/api"
)

// CaseSearch selects cases. A field that is zero selects all.
type CaseSearch struct {
	Farm, Turbine int
	Closed        *bool
	Words         string   // Each is in its title, cause, work order or note.
	Alerts        []string // It has one of them.
	Limit         int
	Page          string
}

// CaseExport chooses what a case's zip has.
type CaseExport struct {
	ExportOptions
	Days         int      // How far its trends and earlier alerts reach back. Zero is 30.
	Since, Until api.Time // Narrow its alerts.
}

func casePath(id string) string { return "/cases/" + url.PathEscape(id) }

func filePath(id, name string) string { return casePath(id) + "/files/" + url.PathEscape(name) }

// Cases searches the cases.
func (a *API) Cases(ctx context.Context, s CaseSearch) (api.CasePage, error) {
	query := apiQuery("farm", s.Farm, "turbine", s.Turbine, "closed", s.Closed, "words", s.Words, "limit", s.Limit, "page", s.Page)
	query["alert"] = s.Alerts
	return apiGet[api.CasePage](ctx, a, "/cases", query)
}

// Case returns one, with its alerts.
func (a *API) Case(ctx context.Context, id string) (api.CaseDetail, error) {
	return apiGet[api.CaseDetail](ctx, a, casePath(id), nil)
}

// OpenCase makes a new one.
func (a *API) OpenCase(ctx context.Context, req api.CaseRequest) (api.Case, error) {
	req.Key = cmp.Or(req.Key, rand.Text())
	return apiSafe[api.Case](ctx, a, http.MethodPost, "/cases", req)
}

// ChangeCase changes the fields that are set, and adds or removes alerts.
func (a *API) ChangeCase(ctx context.Context, id string, req api.CaseRequest) (api.Case, error) {
	return apiSafe[api.Case](ctx, a, http.MethodPatch, casePath(id), req)
}

// DeleteCase deletes one that is not on hold, and its files. Its alerts stay.
func (a *API) DeleteCase(ctx context.Context, id string) error { return a.remove(ctx, "/cases/", id) }

// Attach adds a file of up to api.MaxFileBytes to a case.
func (a *API) Attach(ctx context.Context, id string, file api.Attachment) (api.CaseFile, error) {
	return apiSafe[api.CaseFile](ctx, a, http.MethodPost, casePath(id)+"/files", file)
}

// CaseFile returns an attached file.
func (a *API) CaseFile(ctx context.Context, id, name string) (io.ReadCloser, error) {
	return a.Get(ctx, filePath(id, name), nil)
}

// Detach deletes an attached file.
func (a *API) Detach(ctx context.Context, id, name string) error {
	return a.remove(ctx, casePath(id)+"/files/", name)
}

// ExportCase returns all of a case as one signed zip. Reading fails if it is cut short.
func (a *API) ExportCase(ctx context.Context, id string, o CaseExport) (io.ReadCloser, error) {
	var full *bool
	if o.Full {
		full = &o.Full
	}
	return a.Get(ctx, casePath(id)+"/export", apiQuery("format", o.Format, "decimal", o.Decimal, "full", full, "days", o.Days, "since", o.Since, "until", o.Until))
}

// FleetCertificate returns what signed exports are checked against.
func (a *API) FleetCertificate(ctx context.Context) (api.FleetCertificate, error) {
	return apiGet[api.FleetCertificate](ctx, a, "/certificates/fleet", nil)
}
