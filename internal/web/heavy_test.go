package web_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// Alert takes for ever over the alert whose id is all zeros.
func (b *counting) Alert(ctx context.Context, id records.AlertID) (model.Alert, error) {
	if id == 0 {
		<-b.over
	}
	return b.Backend.Alert(ctx, id)
}

func TestAlertsWaitForNoCostlyRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStormed(t, 0)
		feed := bufio.NewReader(s.get("/feed"))
		must.Get(feed.ReadString('}'))
		for _, route := range []string{"extremes?turbine=1", "snapshot"} {
			for range runtime.GOMAXPROCS(0) {
				s.get("/alerts/a0000000000000000/" + route)
			}
		}
		s.Put(webtest.Storm(api.Rule{ID: 1, Version: 1}, "s1", 100)...)
		for heard := 0; heard < 100; {
			heard += strings.Count(must.Get(feed.ReadString('\n')), `"type":"raised"`)
		}
		equal(t, "alerts listed", len(pageOf(s.get("/alerts?limit=50")).Alerts), 50)
	})
}

// fast starts a headquarters whose first kind has some sensors at some rate, and an alert of those.
func fast(t *testing.T, sensors int, hz float64) (*webtest.Site, *model.Alert) {
	cat := catalog.Reference(1, 1)
	cat.Kinds[0].Count, cat.Kinds[0].Hz, cat.Kinds[0].Tags = sensors, hz, nil
	backend := webtest.NewBackend(cat)
	site := webtest.Serve(t, backend, web.Options{})
	fill(backend, nil)
	return site, sealed(t, backend, site, "read "+cat.Kinds[0].Name+" | alert if above 95")
}

// writes notes the largest write of an answer. It holds up the first until told.
type writes struct {
	*httptest.ResponseRecorder
	began   chan<- struct{}
	goOn    <-chan struct{}
	largest int
}

func (w *writes) Write(b []byte) (int, error) {
	if w.largest == 0 && w.began != nil {
		close(w.began)
		<-w.goOn
	}
	w.largest = max(w.largest, len(b))
	return len(b), nil
}

func fetch(site *webtest.Site, w *writes, path string) {
	req := httptest.NewRequest(http.MethodGet, api.Prefix+path, nil)
	req.Header.Set("Authorization", "Bearer "+webtest.Token)
	site.Server.Handler().ServeHTTP(w, req)
}

func TestALongSensorIsSentInSmallParts(t *testing.T) {
	site, a := fast(t, 3, 500)
	_, streams := download(t, site.API, client.SampleRequest{Alert: a.ID().String(), Kinds: []string{"0"}})
	equal(t, "streams", len(streams) > 0, true)
	for id, samples := range streams {
		equal(t, fmt.Sprint("samples of ", id), len(samples), 30_001)
	}
	w := &writes{ResponseRecorder: httptest.NewRecorder()}
	fetch(site, w, "/alerts/"+a.ID().String()+"/samples?kind=0")
	equal(t, "a write that a slow link takes in time", w.largest > 0 && w.largest <= 128<<10, true)
}

func TestLongDownloadsSetTheirMemoryAside(t *testing.T) {
	site, a := fast(t, 3, 100)
	// The catalogue alone says how large a group is, so no test has to fill a gigabyte.
	kind := &site.Server.Backend.Config().Catalog.Kinds[0]
	kind.Hz = 300_000
	path := "/alerts/" + a.ID().String() + "/samples?format=binary&kind=0"
	began, goOn, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		fetch(site, &writes{ResponseRecorder: httptest.NewRecorder(), began: began, goOn: goOn}, path)
	}()
	<-began
	equal(t, "a second download", asAdmin(t, site, http.MethodGet, path, "").status, http.StatusTooManyRequests)
	equal(t, "an export", asAdmin(t, site, http.MethodGet, "/alerts/"+a.ID().String()+"/export?kind=0", "").status, http.StatusTooManyRequests)
	equal(t, "a small download", asAdmin(t, site, http.MethodGet, strings.Replace(path, "kind=0", "kind=1", 1), "").status, http.StatusOK)
	close(goOn)
	<-done
	equal(t, "once the first is over", asAdmin(t, site, http.MethodGet, path, "").status, http.StatusOK)
}

func TestAMachineThatIsBehindSaysOfNothingThatItIsNotThere(t *testing.T) {
	backend, _ := headquarters(t)
	site := webtest.Serve(t, backend, web.Options{Farm: 1})
	for _, path := range []string{"/rules/7", "/turbines/200/sensors", "/snapshots/s7"} {
		backend.With(func(s *webtest.State) { s.CutOff = nil })
		equal(t, path, asAdmin(t, site, http.MethodGet, path, "").status, http.StatusNotFound)
		backend.With(func(s *webtest.State) { s.CutOff = errors.New("cut off") })
		equal(t, path+", behind", asAdmin(t, site, http.MethodGet, path, "").status, http.StatusServiceUnavailable)
	}
}

func TestTheFeedTellsWhenAnEndIsTakenBackOrMoved(t *testing.T) {
	backend, site := headquarters(t)
	a := stormAt(t, site, 1)[0]
	a.Cleared = a.Time + 5
	backend.Put(a)
	next := watch(t, site.API, client.AlertFilter{})
	for _, cleared := range []api.Time{api.Time(a.Time) + 9, 0} {
		a.Cleared = sample.Time(cleared)
		backend.Put(a)
		e := next(1)[0]
		equal(t, "event", fmt.Sprint(e.Type, e.Alert.Active, e.Alert.Cleared), fmt.Sprint(api.EventUpdated, cleared == 0, cleared))
	}
}

func TestADownloadEndsIfItsMachineFreezes(t *testing.T) {
	t.Parallel()
	frozen := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	}))
	defer frozen.Close()
	body := must.Get(webtest.Client(t, webtest.Token, frozen.URL).OpenSamples(t.Context(), client.SampleRequest{Snapshot: "s1"}, "jsonl"))
	defer body.Close()
	_, err := io.ReadAll(body)
	equal(t, fmt.Sprint(err), err != nil && strings.Contains(err.Error(), "gone silent"), true)
}
