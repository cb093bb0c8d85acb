package web_test

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestExportRoutes(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(1, 90))
	site := webtest.Serve(t, backend, web.Options{})
	fill(backend, func(p *records.Piece) error {
		if p.Group.Kind == 1 {
			p.Gaps = []records.Gap{{Span: sample.Span{From: webtest.Epoch, To: webtest.Epoch + sample.Second}, Reason: records.CopiesLost}}
		}
		return nil
	})
	alert := sealed(t, backend, site, "read gearbox bearing temp | rolling mean 2s | alert if above 95")
	alert.State, alert.Revision, alert.Saved = records.Partial, 1, alert.Time+sample.Minute
	backend.Put(*alert)
	id := alert.ID().String()
	for _, c := range []struct {
		request client.SampleRequest
		format  string
		want    string
	}{
		{client.SampleRequest{Alert: id}, "csv", "600 derived samples recomputed bit for bit; 1 seal matched"},
		{client.SampleRequest{Alert: id, Only: "derived"}, "excel", "NOT recomputed"},
		{client.SampleRequest{Snapshot: "s1"}, "parquet", "PARTIAL. It has 1 gap"},
		{client.SampleRequest{Snapshot: "s1", Kinds: []string{"power"}}, "comtrade", "3,001 samples in 1 stream"},
	} {
		body := must.Get(site.Export(t.Context(), c.request, client.ExportOptions{Format: c.format}))
		data := must.Get(io.ReadAll(body))
		body.Close()
		e := must.Get(export.OpenFS(must.Get(zip.NewReader(bytes.NewReader(data), int64(len(data))))))
		if r := must.Get(e.Verify(t.Context())); len(r.Problems) > 0 || r.State != api.Partial || e.Options.Format != c.format || !strings.Contains(r.String(), c.want) {
			t.Errorf("%+v: want a sound partial with %q, got:\n%s", c.request, c.want, r)
		}
	}
	for want, o := range map[string]client.ExportOptions{"format must be one of": {Format: "mat"}, "decimal must be point": {Format: "parquet", Decimal: "comma"}} {
		if _, err := site.Export(t.Context(), client.SampleRequest{Alert: id}, o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v", o, err)
		}
	}
	if _, err := site.Export(t.Context(), client.SampleRequest{Alert: id, Only: "derived", Kinds: []string{"power"}}, client.ExportOptions{}); err == nil {
		t.Error("filters that leave nothing gave an export")
	}
}

func TestAnExportThatFailsHalfWayIsBrokenOff(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(1, 90))
	site := webtest.Serve(t, backend, web.Options{})
	reads := make(chan struct{}, 1) // The survey reads a piece once, and then the export does.
	fill(backend, func(p *records.Piece) error {
		if backend.Config().Catalog.Kinds[p.Group.Kind].Name != "wind speed" {
			return nil
		}
		select {
		case reads <- struct{}{}:
			return nil
		default:
			return errors.New("the disk failed")
		}
	})
	id := sealed(t, backend, site, "read gearbox bearing temp | alert if above 95").ID().String()
	body := must.Get(site.Export(t.Context(), client.SampleRequest{Alert: id}, client.ExportOptions{}))
	defer body.Close()
	if data, err := io.ReadAll(body); err == nil || len(data) == 0 {
		t.Errorf("got %d bytes and %v, want some and then an error", len(data), err)
	}
}

func TestAlertsAsCSV(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(1, 90))
	site := webtest.Serve(t, backend, web.Options{})
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: `read gearbox bearing temp | alert if above 95 | message "=1+1"`, Confirm: true}))
	backend.Put(webtest.Storm(rule, "s1", 10_800)...)
	for turbine, want := range map[int]int{0: 10_800, 7: 120, 91: 0} {
		body := must.Get(site.ExportAlerts(t.Context(), client.AlertSearch{AlertFilter: client.AlertFilter{Turbine: turbine}}, client.ExportOptions{Decimal: "comma"}))
		reader := csv.NewReader(body)
		reader.Comma = ';'
		rows, ids := must.Get(reader.ReadAll()), map[string]bool{}
		body.Close()
		for _, row := range rows[1:] {
			if ids[row[19]] = true; row[6] != "96,2" || row[11] != "'=1+1" {
				t.Fatalf("got the row %q", row)
			}
		}
		if len(rows) != 1+want || len(ids) != want {
			t.Errorf("turbine %d: got %d rows of %d alerts, want %d", turbine, len(rows)-1, len(ids), want)
		}
	}
}
