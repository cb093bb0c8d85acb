package web_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// withFailingFirst returns a client whose first machine answers reads, and keeps a change without an answer.
// What it keeps carries the change out, and returns the status.
func withFailingFirst(t *testing.T, site *webtest.Site) (c *client.API, kept <-chan func() int) {
	changes, proxy := make(chan func() int, 1), httputil.NewSingleHostReverseProxy(must.Get(url.Parse(site.URL)))
	first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			proxy.ServeHTTP(w, r)
			return
		}
		method, path, body, header := r.Method, r.URL.Path, string(must.Get(io.ReadAll(r.Body))), r.Header.Clone()
		changes <- func() int {
			return newBrowser(t).do(method, site.URL+path, body, "Authorization", "Bearer "+webtest.Token,
				api.SeenHeader, header.Get(api.SeenHeader), api.KeyHeader, header.Get(api.KeyHeader)).status
		}
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(first.Close)
	return webtest.Client(t, webtest.Token, first.URL, site.URL), changes
}

func TestAnOffsetThatWasGivenUpOnDoesNotUndoALaterOne(t *testing.T) {
	b, _ := headquarters(t)
	ctx, farm := t.Context(), webtest.Serve(t, b, web.Options{Farm: 1})
	c, kept := withFailingFirst(t, farm)
	must.Get(c.SetOffset(ctx, "1", -time.Hour))
	abandoned := <-kept
	equal(t, "its repeat", abandoned(), http.StatusOK)
	must.Get(c.SetOffset(ctx, "1", 0))
	equal(t, "its repeat after a later one", abandoned(), http.StatusConflict)
	var offsets []time.Duration
	for _, o := range must.Get(farm.Offsets(ctx, "1")) {
		offsets = append(offsets, time.Duration(o.Offset))
	}
	equal(t, "offsets", fmt.Sprint(offsets), "[-1h0m0s 0s]")
}

func TestAnEditThatWasGivenUpOnIsRefusedAfterALaterOne(t *testing.T) {
	ctx := t.Context()
	for what, set := range map[string]func(c *client.API, n int) error{
		"catalogue": func(c *client.API, n int) error { return errOf(c.SetCatalog(ctx, catalog.Reference(2, 90+n))) },
		"import": func(c *client.API, n int) error {
			layout := fmt.Sprintf("farm,turbine,turbine name\n1,1,NH_A%d\n", n)
			return errOf(c.ImportCatalog(ctx, api.CatalogImport{Layout: []byte(layout)}))
		},
		"new rule": func(c *client.API, n int) error {
			return errOf(c.AddRule(ctx, api.RuleRequest{Text: fmt.Sprintf("%s for %ds", hot, n)}))
		},
		"rule": func(c *client.API, n int) error {
			return errOf(c.ChangeRule(ctx, 1, api.RuleRequest{Name: fmt.Sprint("name ", n)}))
		},
		"password": func(c *client.API, n int) error {
			return errOf(c.ChangeUser(ctx, api.User{Name: "ann", Password: fmt.Sprint(password, n)}))
		},
		"retention": func(c *client.API, n int) error { return errOf(c.SetRetention(ctx, api.Retention{Days: n})) },
	} {
		_, site := headquarters(t)
		must.Get(site.AddRule(ctx, api.RuleRequest{Text: hot}))
		must.Get(site.AddUser(ctx, api.User{Name: "ann", Password: password}))
		c, kept := withFailingFirst(t, site)
		equal(t, what+", through the second machine", set(c, 1), nil)
		equal(t, what+", later", set(c, 2), nil)
		equal(t, what+", when the first wakes", (<-kept)(), http.StatusPreconditionFailed)
	}
}

func TestAnEditThatAnotherGotAheadOfIsSentAgain(t *testing.T) {
	_, site := headquarters(t)
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(site.URL)))
	getAhead := sync.OnceFunc(func() { must.Get(site.SetRetention(t.Context(), api.Retention{Days: 5})) })
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			getAhead()
		}
		proxy.ServeHTTP(w, r)
	}))
	defer slow.Close()
	must.Get(webtest.Client(t, webtest.Token, slow.URL).SetRetention(t.Context(), api.Retention{Days: 7}))
	equal(t, "days", must.Get(site.Retention(t.Context())).Days, 7)
}

func TestNoClearOrReviewSucceedsWhileAnotherMachineHasACopy(t *testing.T) {
	b, site := headquarters(t)
	ctx, a := t.Context(), stormAt(t, site, 1)[0]
	b.Put(a)
	ids, hold := []string{a.ID().String()}, api.ReviewRequest{Hold: new(false)}
	for what, set := range map[string]func(*client.API) error{
		"clear":  func(c *client.API) error { return errOf(c.Clear(ctx, api.Action{Alerts: ids})) },
		"review": func(c *client.API) error { return errOf(c.Review(ctx, a.Snapshot, hold)) },
		"reviews": func(c *client.API) error {
			return errOf(c.ReviewAlerts(ctx, api.AlertsReview{Alerts: ids, ReviewRequest: hold}))
		},
	} {
		c, _ := withFailingFirst(t, site)
		if err := set(c); err == nil || !strings.Contains(err.Error(), "may still take effect") {
			t.Errorf("%s: got %v", what, err)
		}
	}
}

func TestTheSameWordsAgainAreASecondNote(t *testing.T) {
	b, site := headquarters(t)
	ctx, a := t.Context(), stormAt(t, site, 1)[0]
	b.Put(a)
	note := api.Action{Alerts: []string{a.ID().String()}, Note: "called the crew"}
	must.Get(site.Acknowledge(ctx, note))
	c, kept := withFailingFirst(t, site)
	must.Get(c.Acknowledge(ctx, note))
	(<-kept)()
	asAdmin(t, site, "POST", "/alerts/ack", fmt.Sprintf(`{"alerts":[%q],"note":%q}`, a.ID(), note.Note))
	equal(t, "notes, after a repeat and a request with no key", len(must.Get(site.Alert(ctx, note.Alerts[0])).Notes), 2)
}

// Release 0.2.0 refuses any other field.
func TestActionsAndOffsetsHaveOnlyFieldsThatOlderMachinesKnow(t *testing.T) {
	bodies := make(chan string, 3)
	old := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			bodies <- string(must.Get(io.ReadAll(r.Body)))
		}
	}))
	defer old.Close()
	c, action := webtest.Client(t, webtest.Token, old.URL), api.Action{Snapshot: "s1", Note: "seen", Key: "k"}
	must.Get(c.Acknowledge(t.Context(), action))
	must.Get(c.Clear(t.Context(), action))
	must.Get(c.SetOffset(t.Context(), "1", 5))
	for _, want := range []string{`{"snapshot":"s1","note":"seen"}`, `{"snapshot":"s1","note":"seen"}`, `{"offset_ns":"5"}`} {
		equal(t, "body", <-bodies, want)
	}
}

func TestANoteThatAnOlderFarmKeptWithoutItsKeyHasArrived(t *testing.T) {
	sent := records.Action{Ack: records.Ack{By: "ann", Note: "called", At: 5, Key: "k"}}
	atFarm := records.Alert{Ack: &records.Ack{By: "ann", Note: "called", At: 5}}
	equal(t, "shown", atFarm.Shows(sent), true)
	sent.At++
	equal(t, "a later one shown", atFarm.Shows(sent), false)
}
