package hq_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// crashing stores a change, and nothing that the API writes after it.
type crashing struct{ *hq.HQ }

func (crashing) Write(context.Context, ...model.Record) error { return context.Canceled }

func TestAChangeIsStoredWithItsAuditEntry(t *testing.T) {
	r, c := withAPI(t)
	data := t.TempDir()
	r.check(access.WriteSetup(data, webtest.Token))
	server := must.Get(web.Start(web.Options{Backend: crashing{r.any().HQ}, Node: settings.Node{Name: "hq0", Data: data}}))
	defer server.Close()
	request := httptest.NewRequest(http.MethodPut, api.Prefix+"/retention", strings.NewReader(`{"days":30}`))
	request.Header.Set("Authorization", "Bearer "+webtest.Token)
	server.Handler().ServeHTTP(httptest.NewRecorder(), request)
	must.Get(c.SetRetention(t.Context(), api.Retention{Days: 40}))

	entries := must.Get(c.Audit(t.Context(), 10, "")).Entries
	if len(entries) != 2 || !strings.Contains(entries[0].What, "40") || !strings.Contains(entries[1].What, "PUT /api/v1/retention") || entries[1].Who != "setup" {
		t.Errorf("the log has %+v", entries)
	}
}
