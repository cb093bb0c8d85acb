package hq_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// onCall is a farm, and the receiver of a webhook that pages.
type onCall struct {
	*rig
	f      *farm
	oil    *records.Rule
	mu     sync.Mutex
	bodies [][]byte
}

func (r *rig) onCall(hook model.Webhook) *onCall {
	c := &onCall{rig: r, f: r.farm(1), oil: r.rule(oilRule)}
	r.hooks = c
	if hook.ID, hook.URL = "w", "https://pager.example/"; hook.Events == nil {
		hook.Events = []string{api.HookAlertRaised}
	}
	r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, Webhooks: []model.Webhook{hook}}))
	_, other := r.roles()
	c.f.connect(other, records.Hello{})
	return c
}

func (c *onCall) RoundTrip(req *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bodies = append(c.bodies, must.Get(io.ReadAll(req.Body)))
	return &http.Response{StatusCode: http.StatusAccepted, Body: http.NoBody}, nil
}

func (c *onCall) raise(n int) (alerts []*assemble.Scope) {
	for range n {
		scope := c.alert(c.oil, 1, 1, sample.Now())
		scope.Alert.Severity = plan.Critical
		c.f.raise(scope)
		alerts = append(alerts, scope)
		time.Sleep(20 * time.Millisecond)
	}
	return alerts
}

func (c *onCall) change(alerts []*assemble.Scope, change func(*records.Alert)) {
	for _, scope := range alerts {
		scope.Alert.Rev++
		change(scope.Alert)
		c.f.raise(scope)
	}
}

func acknowledge(a *records.Alert) { a.Ack = &records.Ack{By: "ann", At: sample.Now()} }
func recovery(a *records.Alert)    { a.Cleared = sample.Now() }

func (c *onCall) after(wait time.Duration) (bodies [][]byte) {
	c.f.wait(wait)
	c.mu.Lock()
	defer c.mu.Unlock()
	bodies, c.bodies = c.bodies, nil
	return bodies
}

func (c *onCall) hears(wait time.Duration, want string) {
	c.Helper()
	var got []string
	for _, body := range c.after(wait) {
		var d api.Delivery
		c.check(json.Unmarshal(body, &d))
		got = append(got, fmt.Sprint(map[bool]string{true: "again "}[d.Reminder], d.Event, " ", d.Count))
	}
	if strings.Join(got, ", ") != want {
		c.Fatalf("it hears %q, want %q", got, want)
	}
}

func TestOnlyUnacknowledgedAlertsPageThoughTheLeaderDies(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{IfUnacked: 2 * sample.Minute, Repeat: sample.Minute})
		flood := c.raise(50)
		c.change(flood[:10], acknowledge)
		c.change(flood[10:12], func(a *records.Alert) { a.Standing = records.Withdrawn; recovery(a) })
		c.change(flood[12:15], recovery)
		c.hears(115*time.Second, "")
		leader, _ := r.roles()
		r.powerOff(leader)
		c.hears(10*time.Second, "alert_raised 38")
		c.hears(time.Minute, "again alert_raised 35")
		c.change(flood[15:49], acknowledge)
		c.hears(time.Minute, "again alert_raised 1")
		c.change(flood[49:], acknowledge)
		c.hears(3*time.Minute, "alert_acked 35")
		c.change(flood[15:], recovery)
		c.hears(3*time.Minute, "alert_cleared 38")
	})
}

func TestAnAlertWaitsForTheHoursAndForItsShelfToEnd(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		local := time.Now().In(must.Get(time.LoadLocation("Asia/Kolkata")))
		hours := local.Add(5*time.Minute).Format("15:04-") + local.Add(-time.Hour).Format("15:04")
		c := r.onCall(model.Webhook{Hours: must.Get(model.ParseHours(hours, "Asia/Kolkata"))})
		c.change(c.raise(3)[:1], acknowledge)
		c.hears(3*time.Minute, "")
		c.hears(3*time.Minute, "alert_raised 2")
		c.f.send(records.Up{Shelves: []records.Shelf{{ID: "crew", Farm: 1, Turbine: 1, Until: sample.Now() + 3*sample.Minute}}})
		c.hears(170*time.Second, "")
		c.hears(2*time.Minute, "alert_raised 2")
	})
}

func TestALinkPagesOnlyIfItStaysLost(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{IfUnacked: 2 * sample.Minute, Events: []string{api.HookLinkLost}})
		for i, want := range []string{"", "link_lost 0, link_restored 0"} {
			time.Sleep(time.Duration(2+2*i) * time.Minute)
			c.f.connect(r.any(), records.Hello{})
			c.hears(4*time.Minute, want)
		}
	})
}

func TestAnAcknowledgementIsAnEvent(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Events: []string{api.HookAlertAcked}})
		alerts := c.raise(1)
		r.check(r.any().Act(r.Context(), 1, []records.Action{{Alert: alerts[0].Alert.ID(), Ack: records.Ack{By: "ann", At: sample.Now()}}}))
		c.hears(5*time.Second, "alert_acked 1")
		c.change(alerts, acknowledge)
		c.hears(5*time.Second, "")
	})
}

// The fields and their values are those of PagerDuty's Events API, version 2.
func TestPagerDutyHasOneIncidentForAFlood(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Format: api.FormatPagerDuty, Secret: "key"})
		gets := func(wait time.Duration, action string) string {
			t.Helper()
			bodies := c.after(wait)
			if len(bodies) != 1 {
				t.Fatalf("for %s it gets %q", action, bodies)
			}
			var e struct {
				Key     string `json:"routing_key"`
				Action  string `json:"event_action"`
				Dedup   string `json:"dedup_key"`
				Payload struct{ Summary, Source, Severity string }
			}
			r.check(json.Unmarshal(bodies[0], &e))
			if e.Key != "key" || e.Action != action || e.Dedup == "" || len(e.Dedup) > 255 ||
				action == "trigger" && (e.Payload.Severity != "critical" || e.Payload.Source == "" || !strings.HasPrefix(e.Payload.Summary, "Critical")) {
				t.Errorf("for %s it gets %s", action, bodies[0])
			}
			return e.Dedup
		}
		flood := c.raise(30)
		first := gets(5*time.Second, "trigger")
		c.change(c.raise(1), recovery)
		brief := gets(5*time.Second, "trigger")
		c.change(flood, acknowledge)
		acked := gets(5*time.Second, "acknowledge")
		c.change(flood, recovery)
		if acked != first || gets(5*time.Minute, "resolve") != first || brief == first || gets(6*time.Minute, "resolve") != brief {
			t.Error("an event has another incident's key")
		}
	})
}
