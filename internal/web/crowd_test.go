package web_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// counting is a backend that counts the alerts read from it.
type counting struct {
	*webtest.Backend
	read atomic.Int64
	over <-chan struct{} // Closed when the test is.

	beforeReading func()
}

func (b *counting) Alerts(ctx context.Context, q model.Query) ([]model.Alert, error) {
	if b.beforeReading != nil {
		b.beforeReading()
	}
	alerts, err := b.Backend.Alerts(ctx, q)
	b.read.Add(int64(len(alerts)))
	return alerts, err
}

// stormed is a server with no sockets, for a bubble. Its callers read only when the test does.
type stormed struct {
	*counting
	t      *testing.T
	server *web.Server
	storm  []model.Alert
}

func newStormed(t *testing.T, alerts int) *stormed {
	s := &stormed{t: t, counting: &counting{Backend: webtest.NewBackend(catalog.Reference(1, 90)), over: t.Context().Done()}}
	node := settings.Node{Name: "hq1", Data: t.TempDir()}
	must.Do(access.WriteSetup(node.Data, webtest.Token))
	s.server = must.Get(web.Start(web.Options{Backend: s.counting, Node: node}))
	t.Cleanup(func() { s.server.Close() })
	s.storm = webtest.Storm(api.Rule{ID: 1, Version: 1}, "s1", alerts)
	s.Put(s.storm...)
	return s
}

type piped struct {
	*httptest.ResponseRecorder
	body *io.PipeWriter
}

func (p piped) Write(b []byte) (int, error) { return p.body.Write(b) }

// get returns an answer's body once the server has gone as far as it can with nobody reading.
func (s *stormed) get(path string) io.Reader {
	r, w := io.Pipe()
	s.t.Cleanup(func() { r.Close() })
	req := httptest.NewRequest(http.MethodGet, api.Prefix+path, nil)
	req.Header.Set("Authorization", "Bearer "+webtest.Token)
	go func() {
		defer w.Close()
		defer func() {
			if p := recover(); p != nil && p != any(http.ErrAbortHandler) {
				panic(p)
			}
		}()
		s.server.Handler().ServeHTTP(piped{httptest.NewRecorder(), w}, req)
	}()
	synctest.Wait()
	return r
}

func pageOf(body io.Reader) api.AlertPage {
	return decode[api.AlertPage](string(must.Get(io.ReadAll(body))))
}

func TestACrowdSharesOneReadingOfTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const people, alerts = 40, 2000
		s := newStormed(t, alerts)
		var bodies []io.Reader
		for range people {
			bodies = append(bodies, s.get("/alerts?limit=20000"))
		}
		if read := s.read.Load(); read > people*alerts/8 {
			t.Errorf("%d alerts were read for people who have read nothing", read)
		}
		equal(t, "somebody else's search", len(pageOf(s.get("/alerts?limit=5")).Alerts), 5)

		equal(t, "the first person's list", len(pageOf(bodies[0]).Alerts), alerts)
		s.read.Store(0)
		var others sync.WaitGroup
		for _, body := range bodies[1:] {
			others.Go(func() {
				equal(t, "alerts in a list", strings.Count(string(must.Get(io.ReadAll(body))), `"id"`), alerts)
			})
		}
		others.Wait()
		equal(t, "alerts read for the others", s.read.Load(), 0)
	})
}

func TestASharedListShowsWhatChangedBeforeItWasAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStormed(t, 1000)
		s.get("/alerts?limit=900") // This reader keeps the slices in memory.
		pageOf(s.get("/alerts?limit=900"))
		changed := s.storm[300]
		changed.Cleared = changed.Time + sample.Second
		s.Put(changed)
		first := pageOf(s.get("/alerts?limit=900"))
		all := append(first.Alerts, pageOf(s.get("/alerts?limit=900&page="+first.Next)).Alerts...)
		equal(t, "alerts", len(all), 1000)
		for i, a := range all {
			equal(t, "alert", a.ID, s.storm[999-i].ID().String())
			equal(t, "active", a.Active, 999-i != 300)
		}
	})
}

func TestAResumedFeedHearsNewsBeforeItsRestatementEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStormed(t, 3000)
		feed := bufio.NewReader(s.get("/feed?cursor=elsewhere-1"))
		pageOf(s.get("/alerts?limit=20000")) // The listener will find these slices, in which the oldest alert is active.
		cleared := s.storm[0]
		cleared.Cleared = cleared.Time + sample.Second
		s.Put(cleared)

		latest, heardAt := map[string]api.Alert{}, 0
		for batch := (api.Batch{}); batch.Cursor == ""; {
			data, ok := strings.CutPrefix(must.Get(feed.ReadString('\n')), "data: ")
			if !ok {
				continue
			}
			batch = api.Batch{}
			must.Do(json.Unmarshal([]byte(data), &batch))
			for _, e := range batch.Events {
				if e.Type == api.EventCleared {
					heardAt = len(latest)
				}
				latest[e.Alert.ID] = e.Alert
			}
		}
		equal(t, "alerts", len(latest), 3000)
		equal(t, "restated before the news", heardAt, 200)
		equal(t, "active in the end", latest[cleared.ID().String()].Active, false)
	})
}
