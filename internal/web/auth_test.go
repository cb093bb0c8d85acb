package web_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/signin"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

const password = "correct hörse battery"

func (b *browser) signIn(site *webtest.Site, name, password string) int {
	return b.do("POST", site.URL+"/api/v1/session", fmt.Sprintf(`{"name":%q,"password":%q}`, name, password)).status
}

func (b *browser) signedIn(site *webtest.Site) bool {
	return b.do("GET", site.URL+"/api/v1/node", "").status == 200
}

func TestEveryRouteNeedsItsRole(t *testing.T) {
	_, site := headquarters(t)
	tokens := map[api.Role]string{}
	for _, role := range []api.Role{api.Viewer, api.Responder, api.Operator} {
		tokens[role] = must.Get(site.AddToken(t.Context(), api.Token{Name: string(role), Role: role})).Secret
	}
	refused(t, errOf(site.AddToken(t.Context(), api.Token{Name: "g", Role: api.Gateway})), api.CodeBadRequest, "needs its farm")
	refused(t, errOf(site.AddToken(t.Context(), api.Token{Name: "g", Farm: 1})), api.CodeBadRequest, "only a gateway's")
	tokens[api.Gateway] = must.Get(site.AddToken(t.Context(), api.Token{Name: "g", Role: api.Gateway, Farm: 1, Turbines: []int{17}})).Secret
	b := newBrowser(t)
	for _, route := range site.Server.AllRoutes() {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{[^}]*}`).ReplaceAllString(route.Pattern, "1"), " ")
		isAPI := strings.HasPrefix(path, api.Prefix)
		if route.Role == signin.Public {
			equal(t, route.Pattern+" may be public", !isAPI || path == "/api/v1/session", true)
			continue
		}
		if isAPI {
			equal(t, route.Pattern+" with nothing", b.do(method, site.URL+path, "{}").status, 401)
			equal(t, route.Pattern+" with a wrong token", b.do(method, site.URL+path, "{}", "Authorization", "Bearer x").status, 401)
		}
		for role, token := range tokens {
			if !access.Allows(role, route.Role) {
				equal(t, route.Pattern+" as "+string(role), b.do(method, site.URL+path, "{}", "Authorization", "Bearer "+token).status, 403)
			}
		}
		if method != "GET" && route.Role == api.Viewer && !strings.Contains(path, "/session") && !strings.HasSuffix(path, "/check") {
			t.Errorf("%s lets a viewer change something", route.Pattern)
		}
	}
}

func TestSessions(t *testing.T) {
	backend, hq1 := headquarters(t)
	ctx, hq2, b := t.Context(), webtest.Serve(t, backend, web.Options{}), newBrowser(t)
	must.Get(hq1.AddUser(ctx, api.User{Name: "Åsa", Role: api.Operator, Password: password}))

	equal(t, "wrong password", b.signIn(hq1, "Åsa", "wrong"), 401)
	equal(t, "signed in by a wrong password", b.signedIn(hq1), false)
	equal(t, "other case and accent", b.signIn(hq1, " åsa ", "correct ho\u0308rse battery"), 200)
	equal(t, "on another machine", b.signedIn(hq2), true)

	rule := `{"text":"` + hot + `"}`
	equal(t, "from another site", b.do("POST", hq1.URL+"/api/v1/rules", rule, "Sec-Fetch-Site", "cross-site").status, 403)
	equal(t, "from another port", b.do("POST", hq1.URL+"/api/v1/rules", rule, "Origin", hq2.URL).status, 403)
	equal(t, "from its own page", b.do("POST", hq1.URL+"/api/v1/rules", rule, "Sec-Fetch-Site", "same-origin").status, 200)
	must.Get(hq1.ChangeUser(ctx, api.User{Name: "Åsa", Role: api.Viewer}))
	equal(t, "after losing the role", b.do("POST", hq1.URL+"/api/v1/rules", rule).status, 403)
	must.Get(hq1.ChangeUser(ctx, api.User{Name: "Åsa", Password: password}))
	equal(t, "after a new password", b.signedIn(hq2), false)

	signedIn := b.do("POST", hq1.URL+"/api/v1/session", `{"name":"Åsa","password":"`+password+`"}`)
	cookie, flags, _ := strings.Cut(signedIn.header.Get("Set-Cookie"), ";")
	equal(t, flags, strings.Contains(flags, "HttpOnly") && strings.Contains(flags, "SameSite"), true)
	equal(t, "sign out", b.do("DELETE", hq2.URL+"/api/v1/session", "").status, 204)
	equal(t, "a kept cookie", newBrowser(t).do("GET", hq1.URL+"/api/v1/node", "", "Cookie", cookie).status, 401)
}

func TestSigningInAtAMachineThatIsCutOff(t *testing.T) {
	backend, hq := headquarters(t)
	must.Get(hq.AddUser(t.Context(), api.User{Name: "ann", Password: password}))
	edge, b := webtest.Serve(t, backend, web.Options{Farm: 1}), newBrowser(t)
	backend.With(func(s *webtest.State) { s.CutOff = errors.New("out of touch with its farm") })
	equal(t, "sign in", b.signIn(edge, "ann", password), 200)
	equal(t, "alerts", b.do("GET", edge.URL+"/api/v1/alerts", "").status, 200)
	equal(t, "readyz", b.do("GET", edge.URL+"/readyz", "").status, 503)
	equal(t, "healthz", b.do("GET", edge.URL+"/healthz", "").status, 200)
	equal(t, "sign out", b.do("DELETE", edge.URL+"/api/v1/session", "").status, 204)
}

func TestWrongPasswordsAreThrottled(t *testing.T) {
	_, site := headquarters(t)
	must.Get(site.AddUser(t.Context(), api.User{Name: "ann", Password: password}))
	b := newBrowser(t)
	for range 5 {
		equal(t, "wrong", b.signIn(site, "ann", "wrong"), 401)
	}
	equal(t, "right, but too late", b.signIn(site, "ANN", password), 429)
}

func TestLinkWorksOnce(t *testing.T) {
	_, site := headquarters(t)
	link, first, second := must.Get(site.SignInLink(t.Context(), "/alerts?x=1")), newBrowser(t), newBrowser(t)
	equal(t, "goes on to", first.do("GET", link, "").header.Get("Location"), "/alerts?x=1")
	equal(t, "first", first.signedIn(site), true)
	equal(t, "second", second.do("GET", link, "").status, 401)
	equal(t, "a link from a session", first.do("POST", site.URL+"/api/v1/session/link", "{}").status, 403)
	for _, next := range []string{"//example.invalid", "https://example.invalid", "/\\example.invalid", "/\t/example.invalid"} {
		refused(t, errOf(site.SignInLink(t.Context(), next)), api.CodeBadRequest, "a path on this site")
	}
}

func TestTokens(t *testing.T) {
	_, site := headquarters(t)
	ctx := t.Context()
	refused(t, site.RevokeToken(ctx, "setup"), api.CodeConflict, "no admin")
	refused(t, errOf(site.AddToken(ctx, api.Token{Name: "Setup"})), api.CodeBadRequest, "taken")
	refused(t, errOf(site.AddToken(ctx, api.Token{Name: "old", Expires: api.At(time.Now().Add(-time.Second))})), api.CodeBadRequest, "past")
	equal(t, "default role", must.Get(site.AddToken(ctx, api.Token{Name: "plain"})).Role, api.Viewer)

	admin := webtest.Client(t, must.Get(site.AddToken(ctx, api.Token{Name: "ops", Role: api.Admin})).Secret, site.URL)
	equal(t, "revoke the set-up token", admin.RevokeToken(ctx, "setup"), nil)
	refused(t, errOf(site.Node(ctx)), api.CodeSignIn, "not known")
	refused(t, admin.RevokeToken(ctx, "ops"), api.CodeConflict, "no admin")

	fresh := access.NewToken()
	equal(t, "write", access.WriteSetup(site.Server.Node.Data, fresh), nil)
	equal(t, "a new set-up token", must.Get(webtest.Client(t, fresh, site.URL).Node(ctx)).You.Role, api.Admin)
}

func TestNoSecretIsLoggedStoredOrListed(t *testing.T) {
	var seen bytes.Buffer
	backend := webtest.NewBackend(catalog.Reference(1, 1))
	site := webtest.Serve(t, backend, web.Options{Log: slog.New(slog.NewTextHandler(&seen, &slog.HandlerOptions{Level: slog.LevelDebug}))})
	ctx, b := t.Context(), newBrowser(t)
	must.Get(site.AddUser(ctx, api.User{Name: "ann", Password: password}))
	token := must.Get(site.AddToken(ctx, api.Token{Name: "script"}))
	hook := must.Get(site.AddWebhook(ctx, api.Webhook{URL: "https://me:PASS@example.invalid/PATHSECRET"}))
	link := must.Get(site.SignInLink(ctx, "/"))
	cookie := strings.Split(strings.Split(b.do("GET", link, "").header.Get("Set-Cookie"), ";")[0], "=")[1]
	b.signIn(site, password, "ann")

	var listed string
	for _, path := range []string{"/users", "/tokens", "/webhooks", "/audit"} {
		listed += asAdmin(t, site, "GET", path, "").body
	}
	site.Server.Close()
	backend.With(func(s *webtest.State) {
		fmt.Fprintf(&seen, "%s %s %s", s.Config.Access, records.Marshal(s.Records), listed)
	})
	for _, secret := range []string{webtest.Token, password, token.Secret, hook.Secret, "PASS@", "PATHSECRET", link[strings.LastIndex(link, "/")+1:], cookie} {
		equal(t, "shows "+secret, strings.Contains(seen.String(), secret), false)
	}
	for _, change := range []string{"added user ann as viewer", "made token script", "added webhook", "signed in by a link"} {
		equal(t, "audit has "+change, strings.Contains(listed, change), true)
	}
}

// public is a loopback listener that claims to be open to the network.
type public struct{ net.Listener }

func (public) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func TestBeyondLoopbackIsTLSOnly(t *testing.T) {
	listen := func() net.Listener { return must.Get(net.Listen("tcp", "127.0.0.1:0")) }
	o := web.Options{Backend: webtest.NewBackend(catalog.Reference(1, 1)), Node: settings.Node{Data: t.TempDir()}, Listener: public{listen()}}
	if _, err := web.Start(o); err == nil || !strings.Contains(err.Error(), "needs a certificate") {
		t.Fatalf("without a certificate: %v", err)
	}
	listener := listen()
	o.Listener, o.Creds = public{listener}, must.Get(must.Get(trust.NewAuthority()).Issue(trust.Identity{Role: trust.HQ, Name: "hq1"}, "127.0.0.1"))
	equal(t, "write", access.WriteSetup(o.Node.Data, webtest.Token), nil)
	defer must.Get(web.Start(o)).Close()

	equal(t, "plain HTTP", newBrowser(t).do("GET", "http://"+listener.Addr().String()+"/healthz", "").status, 400)
	c := must.Get(client.NewAPI(client.APIOptions{Addresses: []string{"https://" + listener.Addr().String()}, Token: webtest.Token, RootCAs: o.Creds.Pool()}))
	defer c.Close()
	equal(t, "over TLS", must.Get(c.Node(t.Context())).You.Name, "setup")
	if _, err := client.NewAPI(client.APIOptions{Addresses: []string{"http://example.invalid"}}); err == nil {
		t.Error("the client would send its token unencrypted")
	}
}

func TestSessionsAndTokensExpire(t *testing.T) {
	data := t.TempDir()
	equal(t, "write", access.WriteSetup(data, webtest.Token), nil)
	synctest.Test(t, func(t *testing.T) {
		server := must.Get(web.Start(web.Options{Backend: webtest.NewBackend(catalog.Reference(1, 1)), Node: settings.Node{Data: data}}))
		defer server.Close()
		do := func(method, path, body, header, value string) *httptest.ResponseRecorder {
			w, r := httptest.NewRecorder(), httptest.NewRequest(method, path, strings.NewReader(body))
			r.Header.Set(header, value)
			server.Handler().ServeHTTP(w, r)
			return w
		}
		post := func(path, body string) string {
			return do("POST", api.Prefix+path, body, "Authorization", "Bearer "+webtest.Token).Body.String()
		}
		token := decode[api.Token](post("/tokens", fmt.Sprintf(`{"name":"brief","expires":%q}`, api.At(time.Now().Add(20*time.Hour))))).Secret
		used, unused := decode[api.SignInLink](post("/session/link", "{}")), decode[api.SignInLink](post("/session/link", "{}"))
		cookie, _, _ := strings.Cut(do("GET", used.Path, "", "Accept", "*/*").Header().Get("Set-Cookie"), ";")
		for _, want := range [][2]int{{200, 200}, {401, 200}, {401, 401}} { // After 9, 18 and 27 hours.
			time.Sleep(9 * time.Hour)
			got := [2]int{do("GET", "/api/v1/node", "", "Cookie", cookie).Code, do("GET", "/api/v1/node", "", "Authorization", "Bearer "+token).Code}
			equal(t, "session and token", got, want)
		}
		equal(t, "an old link", do("GET", unused.Path, "", "Accept", "*/*").Code, 401)
	})
}
