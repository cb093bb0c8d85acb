package web_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
)

// lateBackend times out on every write, and keeps it for later.
type lateBackend struct {
	model.Backend
	writes chan []model.Record
}

func (b lateBackend) Write(_ context.Context, records ...model.Record) error {
	b.writes <- records
	return context.DeadlineExceeded
}

func TestASessionThatIsSharedTooLateStaysEnded(t *testing.T) {
	backend, hq := headquarters(t)
	must.Get(hq.AddUser(t.Context(), api.User{Name: "ann", Password: password}))
	late := lateBackend{backend, make(chan []model.Record, 8)}
	server := must.Get(web.Start(web.Options{Backend: late, Farm: 1, Node: settings.Node{Name: "e1", Data: t.TempDir()}}))
	defer server.Close()
	edge, b := httptest.NewServer(server.Handler()), newBrowser(t)
	defer edge.Close()
	signedIn := b.do("POST", edge.URL+"/api/v1/session", fmt.Sprintf(`{"name":"ann","password":%q}`, password))
	cookie, _, _ := strings.Cut(signedIn.header.Get("Set-Cookie"), ";")
	equal(t, "sign out", b.do("DELETE", edge.URL+"/api/v1/session", "").status, 204)
	must.Do(backend.Write(t.Context(), <-late.writes...))
	equal(t, "a kept cookie", newBrowser(t).do("GET", edge.URL+"/api/v1/node", "", "Cookie", cookie).status, 401)
}

func TestASignOutThatFailsSaysSoAndKeepsItsCookie(t *testing.T) {
	backend, hq := headquarters(t)
	must.Get(hq.AddUser(t.Context(), api.User{Name: "ann", Password: password}))
	var edges []string
	for _, backend := range []model.Backend{struct{ model.Backend }{backend}, lateBackend{backend, make(chan []model.Record, 8)}} {
		server := must.Get(web.Start(web.Options{Backend: backend, Farm: 1, Node: settings.Node{Name: "e1", Data: t.TempDir()}}))
		defer server.Close()
		edge := httptest.NewServer(server.Handler())
		defer edge.Close()
		edges = append(edges, edge.URL+"/api/v1/session")
	}
	b := newBrowser(t)
	b.do("POST", edges[0], fmt.Sprintf(`{"name":"ann","password":%q}`, password))
	equal(t, "with no quorum", b.do("DELETE", edges[1], "").status, 503)
	equal(t, "a second try", b.do("DELETE", edges[0], "").status, 204)
}
