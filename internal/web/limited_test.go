package web_test

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// contractor is a responder of farm 2. All that farm 1 has is marked as hidden.
type contractor struct {
	*webtest.Site
	backend                *webtest.Backend
	browser                *browser
	token, shelf           string
	hidden, own, bothFarms model.Alert
}

func newContractor(t *testing.T) *contractor {
	cat := catalog.Reference(2, 3)
	cat.Farms[0].Name, cat.Farms[0].Turbines[0].Name = "hidden", "hidden"
	c := &contractor{backend: webtest.NewBackend(cat), browser: newBrowser(t)}
	c.Site = webtest.Serve(t, c.backend, web.Options{})
	c.backend.With(func(s *webtest.State) {
		s.Fleet.HQ = []records.EdgeHealth{{Name: "hq1", State: "live", Problems: []string{"hidden"}}}
		s.Fleet.Farms = []model.Farm{{ID: 1, Health: records.Health{Edges: []records.EdgeHealth{{Name: "hidden"}}}}, {ID: 2, LinkUp: true}}
	})
	alert := func(name, text string, farm int) model.Alert {
		a := webtest.Storm(must.Get(c.AddRule(t.Context(), api.RuleRequest{Name: name, Text: text, Confirm: true})), name, 1)[0]
		a.Farm = farm
		c.backend.Put(a)
		return a
	}
	c.hidden = alert("hidden", "read gearbox bearing temp | only farm 1 | alert if above 95", 1)
	c.own = alert("everywhere", hot, 2)
	c.bothFarms = alert("wide", hot+" | snapshot power from all farms", 2)
	c.shelf = must.Get(c.Shelve(t.Context(), api.Shelf{Farm: 1, Turbine: 2, Reason: "hidden", Until: api.At(time.Now().Add(time.Hour))})).ID
	c.token = must.Get(c.AddToken(t.Context(), api.Token{Name: "maker", Role: api.Responder, Farms: []int{2}})).Secret
	return c
}

func (c *contractor) do(method, path, body string) answer {
	return c.browser.do(method, c.URL+path, body, "Authorization", "Bearer "+c.token)
}

func TestNoRouteShowsOrChangesAnotherFarm(t *testing.T) {
	c := newContractor(t)
	const stream = "?stream=farm2.turbine1.kind0.sensor1"
	queries := []string{"", "?farm=1", "?farm=1&turbine=1", "?rule=1", "?removed=true", "?rule=3&rule_version=1", "?snapshot=hidden", stream}
	version := c.backend.Config().Version
	for _, route := range c.Server.AllRoutes() {
		method, pattern, _ := strings.Cut(route.Pattern, " ")
		if pattern == "" || strings.HasSuffix(pattern, "/feed") {
			continue
		}
		for _, a := range []model.Alert{c.hidden, c.own, c.bothFarms} {
			id := a.ID().String()
			path := strings.NewReplacer("{alert}", id, "{snapshot}", a.Snapshot, "{rule}", map[int]string{1: "1", 2: "2"}[a.Farm], "{turbine}", "1", "{id}", c.shelf, "{name}", "x", "{code}", "x").Replace(pattern)
			for _, query := range queries {
				got := c.do(method, path+query, map[string]string{"POST": `{"alerts":["` + id + `"]}`, "PATCH": `{"verdict":"test"}`}[method])
				if got.status >= 300 {
					continue
				}
				for _, mark := range []string{"hidden", c.hidden.ID().String(), `"farm":1,`, `farm="1"`, "farm1."} {
					if strings.Contains(got.body, mark) {
						t.Errorf("%s %s%s shows %s", method, path, query, mark)
					}
				}
				if a.Farm == 1 && (strings.Contains(pattern, "{alert}") || strings.Contains(pattern, "{snapshot}") || strings.Contains(pattern, "{id}")) {
					t.Errorf("%s %s%s is allowed", method, path, query)
				}
			}
		}
	}
	equal(t, "the configuration", c.backend.Config().Version, version)
	equal(t, "farm 1's alert is acknowledged", must.Get(c.Alert(t.Context(), c.hidden.ID().String())).Ack != nil, false)
	equal(t, "farm 2's alert is acknowledged", must.Get(c.Alert(t.Context(), c.own.ID().String())).Ack != nil, true)
	for _, path := range []string{"/catalog", "/fleet", "/rules/2", "/alerts/" + c.own.ID().String() + "/snapshot"} {
		equal(t, path, c.do("GET", api.Prefix+path, "").status, http.StatusOK)
	}
	until := `"reason":"x","until":"` + api.At(time.Now().Add(time.Hour)).String() + `"}`
	equal(t, "a shelf on every farm is refused", c.do("POST", api.Prefix+"/shelves", `{"rule":2,`+until).status >= 400, true)
	equal(t, "a shelf on its own farm", c.do("POST", api.Prefix+"/shelves", `{"rule":2,"farm":2,`+until).status, http.StatusOK)
}

func TestALimitedFeedHasOnlyItsFarms(t *testing.T) {
	c := newContractor(t)
	req := must.Get(http.NewRequestWithContext(t.Context(), "GET", c.URL+api.Prefix+"/feed?cursor=old", nil))
	req.Header.Set("Authorization", "Bearer "+c.token)
	resp, err := c.browser.Do(req)
	must.Do(err)
	defer resp.Body.Close()
	c.hidden.Time++
	c.own.Time++
	c.backend.Put(c.hidden, c.own)
	for lines := bufio.NewScanner(resp.Body); !strings.Contains(lines.Text(), c.own.ID().String()); {
		if !lines.Scan() || strings.Contains(lines.Text(), "hidden") {
			t.Fatalf("the feed has %q", lines.Text())
		}
	}
}

func TestALimitedAccountWorksOnlyWhereTheLimitHolds(t *testing.T) {
	c := newContractor(t)
	for farm, want := range map[int]int{1: http.StatusUnauthorized, 2: http.StatusOK} {
		got := c.browser.do("GET", webtest.Serve(t, c.backend, web.Options{Farm: farm}).URL+api.Prefix+"/catalog", "", "Authorization", "Bearer "+c.token)
		equal(t, "the status at a farm", got.status, want)
		equal(t, "it shows farm 1", strings.Contains(got.body, "hidden"), false)
	}
	var asRelease3 access.State
	must.Do(records.Unmarshal(c.backend.Config().Access, &asRelease3))
	equal(t, "a release that knows no limit admits it", access.Allows(asRelease3.Find("maker").Role, api.Viewer), false)
	refused(t, errOf(c.AddToken(t.Context(), api.Token{Name: "x", Role: api.Operator, Farms: []int{2}})), api.CodeBadRequest, "only a viewer or a responder")
	refused(t, errOf(c.AddToken(t.Context(), api.Token{Name: "x", Farms: []int{0}})), api.CodeNotFound, "no farm 0")
}

// farmBackend has what only an edge has.
type farmBackend struct {
	model.Backend
	model.Timekeeper
}

func (farmBackend) Clocks(int) []records.Clock { return []records.Clock{{By: "the site's admin"}} }
func (farmBackend) Measure(m model.Meter)      { m.Gauge("of_the_edge", "", 1) }

func TestALimitedAccountSeesAllOfItsOwnFarmsEdge(t *testing.T) {
	c := newContractor(t)
	c.Site = webtest.Serve(t, c.backend, web.Options{Farm: 2, Backend: farmBackend{Backend: c.backend}})
	for path, want := range map[string]string{api.Prefix + "/turbines/1/offsets": "the site's admin", "/metrics": "windsnap_of_the_edge 1"} {
		if got := c.do("GET", path, ""); !strings.Contains(got.body, want) {
			t.Errorf("%s: got %d %.300s", path, got.status, got.body)
		}
	}
}
