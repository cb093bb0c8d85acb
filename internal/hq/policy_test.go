package hq_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// receiver stands in for every webhook's server. It refuses until it is opened.
type receiver struct {
	testing.TB
	mu       sync.Mutex
	open     bool
	refused  [][]byte
	accepted [][]byte
}

func (c *receiver) RoundTrip(req *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(req.Body)
	mac := hmac.New(sha256.New, []byte("secret"))
	fmt.Fprintf(mac, "%s.%s.%s", req.Header.Get("Webhook-Id"), req.Header.Get("Webhook-Timestamp"), body)
	if req.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
		c.Errorf("a wrong signature: %v", req.Header)
	}
	if req.URL.Host == "hung.example" {
		<-req.Context().Done()
		return nil, req.Context().Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.open {
		c.refused = append(c.refused, body)
		return &http.Response{StatusCode: http.StatusFound, Body: http.NoBody}, nil
	}
	c.accepted = append(c.accepted, body)
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func (c *receiver) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func TestAFloodIsOneWebhookMessageThatSurvivesFailover(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := &receiver{TB: r}
		r.hooks = c
		events := []string{api.HookAlertRaised, api.HookSnapshotSaved}
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, Webhooks: []model.Webhook{
			{ID: "hung", URL: "https://hung.example/", Secret: "secret", Events: events},
			{ID: "good", URL: "https://good.example/", Secret: "secret", Events: events},
		}}))
		rule, f := r.rule(oilRule), r.farm(1)
		leader, other := r.roles()
		f.connect(other, records.Hello{})
		var flood []*assemble.Scope
		for range 50 {
			scope := r.alert(rule, 1, 2, sample.Now())
			if flood = append(flood, scope); len(flood) == 40 {
				scope.Alert.Severity = plan.Critical
			}
			if len(flood) == 1 {
				scope.Alert.Key.Turbine = 1
				f.send(records.Up{Shelves: []records.Shelf{{ID: "crew", Farm: 1, Turbine: 1, Until: sample.Forever}}})
			}
			f.raise(scope)
			f.raise(scope)
			time.Sleep(20 * time.Millisecond)
		}
		f.send(records.Up{Pieces: r.pieces(assemble.Union(flood), 1, always)})
		f.wait(20 * time.Second)
		r.powerOff(leader)
		c.locked(func() { c.open = true })
		f.wait(time.Minute)

		c.locked(func() {
			if len(c.accepted) != 2 || len(c.refused) < 3 || !bytes.Equal(c.refused[0], c.accepted[0]) {
				r.Fatalf("%d attempts were refused, and these accepted: %q", len(c.refused), c.accepted)
			}
			for i, body := range c.accepted {
				var d api.Delivery
				r.check(json.Unmarshal(body, &d))
				if d.Event != events[i] || d.Count != 49 || len(d.Alerts) != 20 || d.Link != "https://hq.example/alerts/"+flood[39].Alert.ID().String() {
					r.Errorf("message %d: %+v", i, d)
				}
			}
		})
	})
}

func TestRetention(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(gearboxRule), r.connected(1)
		old := sample.Now()
		saved := func(turbine int, at sample.Time, cleared bool) *assemble.Scope {
			scope := r.alert(rule, 1, turbine, at)
			if cleared {
				scope.Alert.Cleared = at + sample.Second
			}
			f.seal(scope, scope.Window.To)
			pieces := r.pieces(scope, 1, always)
			pieces[2].Gaps = []records.Gap{{Span: sample.Span{From: at, To: at + sample.Second}, Reason: records.HoldFull}}
			f.send(records.Up{Pieces: pieces})
			f.awaitVerdict(scope, records.Partial, 1, promptly)
			return scope
		}
		expired, held, active := saved(1, old-sample.Hour, true), saved(1, old, true), saved(2, old-2*sample.Hour, false)
		neighbour := saved(2, old-20*sample.Second, true) // Its samples lie partly in the held one's window.
		hold := func(model.Review) (model.Review, error) { return model.Review{Hold: true}, nil }
		r.check(r.any().Review(r.Context(), []records.AlertID{held.Alert.ID()}, hold))
		count := r.served(r.picture(r.any(), held, 1))

		// Machines that are off let days pass quickly.
		restart := func(days time.Duration) {
			r.powerOff(r.machines...)
			time.Sleep(days * 24 * time.Hour)
			r.boot(r.machines[0])
			r.witnessDate()
			time.Sleep(2 * time.Minute)
		}
		left := func(want ...*assemble.Scope) {
			r.Helper()
			all, _ := r.any().Alerts(r.Context(), model.Query{})
			if !slices.EqualFunc(all, want, func(a model.Alert, s *assemble.Scope) bool { return a.ID() == s.Alert.ID() }) {
				r.Fatalf("%d alerts are left, want %d", len(all), len(want))
			}
		}
		restart(400)
		left(held, neighbour, expired, active)
		f.connect(r.any(), records.Hello{})
		recent := saved(3, sample.Now(), true)
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, RetentionDays: 30}))
		restart(29)
		left(recent, held, active)
		for _, scope := range []*assemble.Scope{recent, held, active} {
			if p := r.picture(r.any(), scope, 1); len(p.Missing) != 1 || r.served(p) < count-20 {
				r.Errorf("a kept snapshot has %d samples of %d, and lacks %+v", r.served(p), count, p.Missing)
			}
		}
		if _, err := r.any().Picture(r.Context(), expired.Alert.ID(), 0); !errors.Is(err, model.ErrNotFound) {
			r.Errorf("an expired snapshot: %v", err)
		}
		if have := f.connect(r.any(), records.Hello{Wanted: sample.Spans{expired.Window}}).Have; len(have) > 0 {
			r.Errorf("expired samples are still stored: %+v", have)
		}
	})
}
