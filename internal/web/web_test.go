package web_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/cookiejar"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

const hot = "read gearbox bearing temp | alert if above 95"

func headquarters(t testing.TB) (*webtest.Backend, *webtest.Site) {
	b := webtest.NewBackend(catalog.Reference(2, 90))
	return b, webtest.Serve(t, b, web.Options{})
}

func errOf[T any](_ T, err error) error { return err }

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func refused(t testing.TB, err error, code, words string) api.Error {
	t.Helper()
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok || refusal.Code != code || !strings.Contains(refusal.Message, words) {
		t.Fatalf("got %#v, want %s with %q", err, code, words)
	}
	return *refusal
}

// browser keeps cookies, and follows no redirect.
type browser struct{ http.Client }

func newBrowser(t testing.TB) *browser {
	b := &browser{http.Client{Jar: must.Get(cookiejar.New(nil)), Transport: &http.Transport{}}}
	b.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	t.Cleanup(b.CloseIdleConnections)
	return b
}

type answer struct {
	status int
	header http.Header
	body   string
}

func (b *browser) do(method, url, body string, header ...string) answer {
	req := must.Get(http.NewRequest(method, url, strings.NewReader(body)))
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := b.Do(req)
	if err != nil {
		panic(err)
	}
	defer resp.Body.Close()
	return answer{resp.StatusCode, resp.Header, string(must.Get(io.ReadAll(resp.Body)))}
}

func asAdmin(t testing.TB, site *webtest.Site, method, path, body string) answer {
	return newBrowser(t).do(method, site.URL+api.Prefix+path, body, "Authorization", "Bearer "+webtest.Token)
}

func TestBadRequestsNameTheirCause(t *testing.T) {
	_, site := headquarters(t)
	for _, c := range []struct {
		method, path, body string
		status             int
		words              string
	}{
		{"GET", "/alerts?turbin=4", "", 400, `no parameter \"turbin\"`},
		{"GET", "/alerts?turbine=four", "", 400, "turbine must be a whole number"},
		{"GET", "/alerts?since=yesterday", "", 400, "since must be a time"},
		{"GET", "/alerts?since=2027-01-05T16:00:00+01:00", "", 200, `"alerts":[]`},
		{"GET", "/alerts?limit=20001", "", 400, "from 1 to 20000"},
		{"GET", "/alerts/7", "", 404, "not an alert's id"},
		{"GET", "/alarms", "", 404, "nothing at"},
		{"POST", "/rules", "", 400, "needs a JSON object"},
		{"POST", "/rules", `{"text":"x","trail":true}`, 400, `unknown field \"trail\"`},
		{"POST", "/rules", `{"text":5}`, 400, `\"text\" can't be a JSON number`},
		{"POST", "/rules/check", `{"text":"` + strings.Repeat("x", 70_000) + `"}`, 413, "larger than 64 KiB"},
		{"PUT", "/retention", `{}`, 400, "days must be"},
		{"PUT", "/catalog", `{"kinds":[]}`, 400, "catalogue"},
		{"POST", "/webhooks", `{"url":"file:///tmp/x"}`, 400, "starts with https://"},
		{"POST", "/faults", `{}`, 403, "takes no faults"},
	} {
		if got := asAdmin(t, site, c.method, c.path, c.body); got.status != c.status || !strings.Contains(got.body, c.words) {
			t.Errorf("%s %s: got %d %s, want %d with %s", c.method, c.path, got.status, got.body, c.status, c.words)
		}
	}
}

func TestFarmSendsEditsToHeadquarters(t *testing.T) {
	b, hq := headquarters(t)
	ctx, farm := t.Context(), webtest.Serve(t, b, web.Options{Farm: 1, Faults: true})
	rule := must.Get(hq.AddRule(ctx, api.RuleRequest{Text: hot}))
	refused(t, errOf(farm.AddRule(ctx, api.RuleRequest{Text: hot})), api.CodeHQOnly, "this is farm 1")
	refused(t, farm.RemoveRule(ctx, rule.ID), api.CodeHQOnly, "headquarters")
	refused(t, errOf(farm.SetCatalog(ctx, catalog.Reference(1, 1))), api.CodeHQOnly, "headquarters")
	equal(t, "turbines at the farm", must.Get(farm.Rules(ctx))[0].Coverage.Turbines, 90)

	refused(t, farm.Inject(ctx, api.Fault{Type: api.FaultStallRule, Seconds: 45}), api.CodeBadRequest, "needs a rule")
	fault := api.Fault{Type: api.FaultStallRule, Rule: rule.ID, Seconds: 45}
	equal(t, "inject", farm.Inject(ctx, fault), nil)
	refused(t, webtest.Serve(t, b, web.Options{Farm: 1}).Inject(ctx, fault), api.CodeForbidden, "faults = true")
	b.With(func(s *webtest.State) { equal(t, "faults", len(s.Faults), 1) })
}
