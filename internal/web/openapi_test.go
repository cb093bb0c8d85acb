package web_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"flag"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

const description = "docs/openapi.json"

var update = flag.Bool("update", false, "write "+description+" anew")

func TestOpenAPIHasEveryRouteAndType(t *testing.T) {
	t.Chdir("../..")
	_, site := headquarters(t)
	roles := map[string]api.Role{}
	for _, route := range site.Server.AllRoutes() {
		if method, path, ok := strings.Cut(route.Pattern, api.Prefix); ok {
			roles[method+path] = route.Role
		}
	}
	undescribed := maps.Clone(roles)
	for _, op := range operations {
		equal(t, op.route+" is a route", undescribed[op.route] != "", true)
		delete(undescribed, op.route)
		for name := range strings.FieldsSeq(op.query) {
			equal(t, name+" is in parameters", parameters[name].kind != "", true)
		}
	}
	if len(undescribed) > 0 {
		t.Fatalf("add these routes to operations: %v", undescribed)
	}
	want := describe(t, roles)
	if *update {
		must.Do(os.WriteFile(description, want, 0o644))
	}
	if !bytes.Equal(must.Get(os.ReadFile(description)), want) {
		t.Errorf("%s is out of date: run go test ./internal/web -run OpenAPI -update", description)
	}
}

// tour calls every route, and holds what it sends and gets against the description.
type tour struct {
	*testing.T
	hq, farm *webtest.Site
	browser  *browser
	known    map[string]string // What $NAME stands for. An operation's id stands for the id that it gave.
	spec     struct {
		Paths map[string]map[string]struct {
			RequestBody body
			Responses   map[string]body
		}
		Components struct{ Schemas map[string]*jsonschema.Schema }
	}
}

type body struct {
	Content map[string]struct{ Schema *jsonschema.Schema }
}

func newTour(t *testing.T) *tour {
	backend := webtest.NewBackend(catalog.Reference(1, 2))
	backend.With(func(s *webtest.State) {
		s.Fleet.HQ = []records.EdgeHealth{{Name: "hq1", State: "live"}, {Name: "hq2", State: "down"}}
		s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Health: records.Health{Edges: []records.EdgeHealth{{Name: "e1", State: "down"}}}}}
	})
	fill(backend, nil)
	r := &tour{T: t, browser: newBrowser(t)}
	r.hq, r.farm = webtest.Serve(t, backend, web.Options{}), webtest.Serve(t, backend, web.Options{Farm: 1, Faults: true})
	authority := must.Get(trust.NewAuthority())
	must.Do(must.Get(authority.Issue(trust.Identity{Role: trust.HQ, Name: "hq1"})).Save(r.hq.Server.Node.Data))
	must.Do(authority.Save(r.hq.Server.Node.Data))
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		must.Do(json.NewEncoder(w).Encode(object{"issuer": "http://" + req.Host}))
	}))
	t.Cleanup(provider.Close)
	r.known = map[string]string{
		"issuer":   provider.URL,
		"alert":    sealed(t, backend, r.hq, meanRule).ID().String(),
		"catalog":  string(must.Get(json.Marshal(backend.Config().Catalog))),
		"sheet":    base64.StdEncoding.EncodeToString([]byte(asAdmin(t, r.hq, "GET", "/catalog/sensors.csv", "").body)),
		"request":  base64.StdEncoding.EncodeToString(must.Get(trust.NewRequest()).DER),
		"tomorrow": api.At(time.Now().Add(24 * time.Hour)).String(),
	}
	text := string(must.Get(os.ReadFile("../../" + description)))
	must.Do(json.Unmarshal([]byte(strings.ReplaceAll(text, "#/components/schemas/", "#/$defs/")), &r.spec))
	// A later release may add fields, so the description allows them. This one must have none.
	for _, schema := range r.spec.Components.Schemas {
		schema.AdditionalProperties = &jsonschema.Schema{Not: &jsonschema.Schema{}}
	}
	return r
}

func TestOpenAPIIsTrueOfEveryRoute(t *testing.T) {
	r := newTour(t)
	for _, op := range operations {
		site, elsewhere := r.hq, r.farm
		if op.where == atFarm {
			site, elsewhere = r.farm, r.hq
		}
		if op.where != anywhere {
			equal(t, op.id+" is refused elsewhere", r.call(&op, elsewhere, "").status >= 400, true)
		}
		_, names, _ := strings.Cut(decode[api.Error](r.call(&op, site, "?unknown=1").body).Message, "there are: ")
		equal(t, op.id+"'s parameters", sortedWords(cmp.Or(op.query, "none")), sortedWords(strings.ReplaceAll(names, ",", "")))
		r.check(&op, r.call(&op, site, ""))
	}
}

func sortedWords(text string) string {
	return strings.Join(slices.Sorted(strings.FieldsSeq(text)), " ")
}

func (r *tour) fillIn(text string) string {
	return os.Expand(text, func(name string) string { return r.known[name] })
}

// call makes an operation's call, with another query if one is given. It reads only an answer that is JSON.
func (r *tour) call(op *operation, site *webtest.Site, query string) answer {
	method, path, _ := strings.Cut(op.route, " ")
	path = r.fillIn(cmp.Or(op.path, path))
	if query != "" {
		path = strings.Split(path, "?")[0] + query
	}
	req := must.Get(http.NewRequest(method, site.URL+api.Prefix+path, strings.NewReader(r.fillIn(op.body))))
	if op.id != "changePassword" { // That is for a person, and so goes by the cookie.
		req.Header.Set("Authorization", "Bearer "+webtest.Token)
	}
	resp, err := r.browser.Do(req)
	must.Do(err)
	defer resp.Body.Close()
	got := answer{status: resp.StatusCode, header: resp.Header}
	if resp.Header.Get("Content-Type") == "application/json" {
		got.body = string(must.Get(io.ReadAll(resp.Body)))
	}
	return got
}

func (r *tour) check(op *operation, got answer) {
	method, path, _ := strings.Cut(op.route, " ")
	said := r.spec.Paths[path][strings.ToLower(method)]
	if op.takes != nil {
		r.validate(op.id+"'s request", said.RequestBody.Content["application/json"].Schema, r.fillIn(op.body))
	}
	if _, isEmpty := said.Responses["204"]; isEmpty && got.status == http.StatusNoContent {
		return
	}
	media, _, _ := strings.Cut(got.header.Get("Content-Type"), ";")
	content, ok := said.Responses["200"].Content[media]
	if got.status != http.StatusOK || !ok {
		r.Errorf("%s gave %d, as %q: %.300s", op.id, got.status, media, got.body)
		return
	}
	if content.Schema != nil {
		r.validate(op.id+"'s answer", content.Schema, got.body)
		fields, _ := decode[any](got.body).(object)
		r.known[op.id], _ = fields["id"].(string)
	}
}

func (r *tour) validate(what string, schema *jsonschema.Schema, text string) {
	schema.Defs = r.spec.Components.Schemas
	if err := must.Get(schema.Resolve(nil)).Validate(decode[any](text)); err != nil {
		r.Errorf("%s is not as described: %.1000s", what, err)
	}
}
