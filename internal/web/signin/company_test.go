package signin_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

const issuer = "https://provider.invalid"

type object = map[string]any

// provider takes the client's secret in one way only, and each refresh token once.
type provider struct {
	key *ecdsa.PrivateKey

	mu                                                   sync.Mutex
	inForm, refusesConsent, needsConsent, refusesOffline bool
	removed, refreshesBare                               bool
	delay                                                time.Duration
	claims                                               object
	asked                                                url.Values
	refresh                                              string
}

func (p *provider) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *provider) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", "application/json")
	answer := object{
		"issuer": issuer, "authorization_endpoint": issuer + "/auth", "token_endpoint": issuer + "/token", "jwks_uri": issuer + "/keys",
		"id_token_signing_alg_values_supported": []string{oidc.ES256}, "scopes_supported": []string{"openid", "offline_access"},
	}
	if p.refreshesBare {
		answer["userinfo_endpoint"] = issuer + "/userinfo"
	}
	switch r.URL.Path {
	case "/keys":
		(&oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Public(), KeyID: "k", Algorithm: oidc.ES256}}}).ServeHTTP(w, r)
		return w.Result(), nil
	case "/userinfo":
		answer = object{"sub": "ida"}
	case "/token":
		var delay time.Duration
		if p.change(func() { answer, delay = p.token(r), p.delay }); !chans.Sleep(r.Context(), delay) {
			return nil, r.Context().Err()
		}
	}
	if answer["error"] != nil {
		w.WriteHeader(http.StatusBadRequest)
	}
	must.Do(json.NewEncoder(w).Encode(answer))
	return w.Result(), nil
}

func (p *provider) token(r *http.Request) object {
	switch _, _, isBasic := r.BasicAuth(); {
	case isBasic == p.inForm:
		return object{"error": "invalid_client"}
	case p.removed, r.FormValue("code") == "" && r.FormValue("refresh_token") != p.refresh:
		return object{"error": "invalid_grant"}
	case p.refusesOffline && strings.Contains(p.asked.Get("scope"), "offline_access"):
		return object{"error": "not_allowed"}
	}
	if !p.needsConsent || p.asked.Get("prompt") == "consent" {
		p.refresh = rand.Text()
	}
	if p.refreshesBare && r.FormValue("code") == "" {
		return object{"access_token": "a", "refresh_token": p.refresh}
	}
	claims := object{"iss": issuer, "aud": "windsnap", "sub": "ida", "exp": time.Now().Add(time.Hour).Unix(), "nonce": p.asked.Get("nonce")}
	maps.Copy(claims, p.claims)
	id := oidctest.SignIDToken(p.key, "k", oidc.ES256, string(must.Get(json.Marshal(claims))))
	return object{"access_token": "a", "refresh_token": p.refresh, "id_token": id}
}

// office is three machines of headquarters, the provider, and one browser.
type office struct {
	*testing.T
	*provider
	machines []http.Handler
	backend  *webtest.Backend
	cookies  map[string]string
}

const setUp = `{"issuer":"` + issuer + `","client_id":"windsnap","client_secret":"s","grants":[{"group":%q,"role":"admin"}],"version":%q}`

func inOffice(t *testing.T, p *provider, test func(*office)) {
	p.key = must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	if p.claims == nil {
		p.claims = object{"groups": []string{"it"}}
	}
	http.DefaultClient.Transport = p
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		o, backend, data := &office{T: t, provider: p, cookies: map[string]string{}}, webtest.NewBackend(catalog.Reference(1, 1)), t.TempDir()
		o.backend = backend
		must.Do(access.WriteSetup(data, webtest.Token))
		for i := range 3 {
			server := must.Get(web.Start(web.Options{Backend: backend, Node: settings.Node{Name: fmt.Sprint("hq", i), Data: data}}))
			t.Cleanup(func() { must.Do(server.Close()) })
			o.machines = append(o.machines, server.Handler())
		}
		if w := o.setUp("it", ""); w.Code != http.StatusOK {
			t.Fatal(w.Body)
		}
		test(o)
	})
}

func (o *office) setUp(group, version string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(o.Context(), http.MethodPut, "/api/v1/provider", strings.NewReader(fmt.Sprintf(setUp, group, version)))
	r.Header.Set("Authorization", "Bearer "+webtest.Token)
	o.machines[0].ServeHTTP(w, r)
	return w
}

func (o *office) request(path string) *http.Request {
	r := httptest.NewRequestWithContext(o.Context(), http.MethodGet, path, nil)
	for name, value := range o.cookies {
		r.AddCookie(&http.Cookie{Name: name, Value: value})
	}
	return r
}

func (o *office) get(machine int, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	o.machines[machine].ServeHTTP(w, o.request(path))
	return w
}

// signIn returns why it failed, or "".
func (o *office) signIn() string {
	path := "/company"
	for range 5 {
		w := o.get(0, path)
		for _, line := range w.Header().Values("Set-Cookie") {
			cookie := must.Get(http.ParseSetCookie(line))
			o.cookies[cookie.Name] = cookie.Value
		}
		if to := w.Header().Get("Location"); to == "" {
			return w.Body.String()
		} else if o.asked = must.Get(url.Parse(to)).Query(); to == "/" {
			o.asked.Set("prompt", "consent")
			return ""
		}
		if path = "/company/return?code=c&state=" + o.asked.Get("state"); o.refusesConsent && o.asked.Has("prompt") {
			path += "&error=access_denied"
		}
	}
	return "it goes round and round"
}

// answers asks every machine at once.
func (o *office) answers(after time.Duration, status int) {
	o.Helper()
	time.Sleep(after)
	var all sync.WaitGroup
	for i := range o.machines {
		all.Go(func() {
			if w := o.get(i, "/api/v1/node"); w.Code != status {
				o.Errorf("after %v machine %d gives %d, want %d", after, i, w.Code, status)
			}
		})
	}
	all.Wait()
}

func TestProvidersOfEverySortLetInJustWhomTheyShould(t *testing.T) {
	for name, p := range map[string]*provider{
		"only Basic": {}, "only the form": {inForm: true}, "no consent": {refusesConsent: true}, "consent first": {needsConsent: true}, "no offline access": {refusesOffline: true},
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, p, func(o *office) {
				if why := o.signIn(); why != "" {
					o.Fatal(why)
				}
				for range 20 {
					o.answers(61*time.Second, http.StatusOK)
				}
				p.change(func() { p.removed = true })
				o.answers(61*time.Second, http.StatusUnauthorized)
			})
		})
	}
}

func TestASlowProviderSignsNobodyOut(t *testing.T) {
	inOffice(t, &provider{}, func(o *office) {
		o.signIn()
		o.change(func() { o.delay = 5 * time.Second })
		for _, idle := range []time.Duration{time.Minute, time.Minute, time.Minute, time.Hour} {
			o.answers(idle, http.StatusOK)
		}
	})
}

func TestGroupsThatAreLeftOutAreNotTakenForNone(t *testing.T) {
	inOffice(t, &provider{claims: object{"_claim_names": object{"groups": "src1"}, "_claim_sources": object{"src1": object{"endpoint": issuer + "/groups"}}}}, func(o *office) {
		if why := o.signIn(); !strings.Contains(why, "left out your groups") {
			o.Errorf("it says %q", why)
		}
	})
}

func TestARefreshWithNoIDTokenIsNoWordOnGroups(t *testing.T) {
	inOffice(t, &provider{refreshesBare: true}, func(o *office) {
		o.signIn()
		for passed := 20 * time.Second; passed < 17*time.Minute; passed += 20 * time.Second {
			time.Sleep(20 * time.Second)
			w := httptest.NewRecorder()
			o.machines[0].ServeHTTP(w, o.request("/api/v1/alerts"))
			if isIn := w.Code == http.StatusOK; !isIn && passed < 15*time.Minute || isIn && passed > 16*time.Minute {
				o.Fatalf("after %v, the status is %d", passed, w.Code)
			}
		}
	})
}

// beats is a listener that minds any pause in its feed.
type beats struct {
	*httptest.ResponseRecorder
	at chan time.Time
}

func (b beats) Flush() { b.at <- time.Now() }

func TestAHungProviderHoldsUpNoFeed(t *testing.T) {
	inOffice(t, &provider{}, func(o *office) {
		o.signIn()
		o.change(func() { o.delay = time.Hour })
		feed := beats{httptest.NewRecorder(), make(chan time.Time, 1000)}
		go o.machines[0].ServeHTTP(feed, o.request("/api/v1/feed"))
		last := time.Now()
		for range 200 {
			at := <-feed.at
			if at.Sub(last) > time.Second {
				o.Fatalf("nothing came for %v", at.Sub(last))
			}
			last = at
		}
	})
}

func TestAStaleSaveOfTheProviderIsRefused(t *testing.T) {
	inOffice(t, &provider{}, func(o *office) {
		var seen api.Provider
		must.Do(json.NewDecoder(o.setUp("it", "").Body).Decode(&seen))
		if first, stale := o.setUp("ops", seen.Version), o.setUp("it", seen.Version); first.Code != http.StatusOK || stale.Code != http.StatusConflict {
			o.Errorf("the saves give %d and %d", first.Code, stale.Code)
		}
		if why := o.signIn(); !strings.Contains(why, "no group") {
			o.Errorf("a member of the removed group is told %q", why)
		}
	})
}

func TestGrantsFromABackupWorkOnlyOnceTheyAreConfirmed(t *testing.T) {
	inOffice(t, &provider{}, func(o *office) {
		o.signIn()
		o.backend.With(func(s *webtest.State) { s.Policy.Provider.Unconfirmed = true })
		o.answers(0, http.StatusUnauthorized)
		if why := o.signIn(); !strings.Contains(why, "users confirm") {
			o.Errorf("a new sign-in gets %q", why)
		}
		r := httptest.NewRequestWithContext(o.Context(), http.MethodPost, "/api/v1/accounts/confirm", nil)
		r.Header.Set("Authorization", "Bearer "+webtest.Token)
		o.machines[0].ServeHTTP(httptest.NewRecorder(), r)
		o.answers(0, http.StatusOK)
	})
}
