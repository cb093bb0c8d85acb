package hq_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// raiseApart raises alerts that are no flood.
func (c *onCall) raiseApart(n int) (alerts []*assemble.Scope) {
	for range n {
		alerts = append(alerts, c.raise(1)...)
		c.f.wait(2 * time.Second)
	}
	return alerts
}

func TestAlertsThatWaitedOutAnOutageAreAllNamedAndAFloodStaysOneMessage(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{})
		c.hooks = moved{c, http.StatusServiceUnavailable}
		c.raiseApart(26)
		c.raise(30)
		c.f.wait(2 * time.Second)
		c.raiseApart(2)
		c.editHook(func(w *model.Webhook) { w.URL = newAddress })
		c.hears(5*time.Second, "alert_raised 1, alert_raised 20, alert_raised 5, alert_raised 30, alert_raised 2")
	})
}

// As after a link's outage. The last 30 were a flood.
func TestAlertsThatOnlyArriveTogetherAreAllNamed(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{})
		c.f.wait(2 * time.Minute)
		began := sample.Now() - 90*sample.Second
		for i := range sample.Time(56) {
			c.f.raise(c.alert(c.oil, 1, 1, began+min(i, 26)*2*sample.Second+i*sample.Millisecond))
		}
		c.hears(5*time.Second, "alert_raised 20, alert_raised 6, alert_raised 30")
	})
}

func TestAlertsThatWaitedForTheHoursAreAllNamed(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		now := time.Now().UTC()
		c := r.onCall(model.Webhook{Hours: must.Get(model.ParseHours(now.Add(3*time.Minute).Format("15:04-")+now.Add(time.Hour).Format("15:04"), "UTC"))})
		alerts := c.raiseApart(26)
		c.hears(3*time.Minute, "alert_raised 20, alert_raised 6")
		c.change(alerts, recovery)
		c.hears(5*time.Second, "alert_cleared 20, alert_cleared 6")
	})
}

// They were raised as a flood, and their ends or acknowledgements arrive together, as after a link's outage.
func TestWhatBefellAFloodsAlertsOneByOneIsAllNamed(t *testing.T) {
	for event, change := range map[string]func(*records.Alert, sample.Time){
		"alert_cleared": func(a *records.Alert, at sample.Time) { a.Cleared = at },
		"alert_acked":   func(a *records.Alert, at sample.Time) { a.Ack = &records.Ack{By: "ann", At: at} },
	} {
		t.Run(event, func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				c := r.onCall(model.Webhook{Events: []string{event}})
				apart, together := c.raise(30), c.raise(30)
				at := sample.Now()
				c.f.wait(2 * time.Minute)
				c.change(apart, func(a *records.Alert) { at += 2 * sample.Second; change(a, at) })
				c.hears(5*time.Second, event+" 20, "+event+" 10")
				c.change(together, func(a *records.Alert) { change(a, at) })
				c.hears(5*time.Second, event+" 30")
			})
		})
	}
}

// Late input takes back the first twenty ends, which then come again.
func TestAPartOfASplitEventSharesNoIDWithALaterOne(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Events: []string{api.HookAlertCleared}})
		alerts, at := c.raise(40), sample.Now()
		end := func(a *records.Alert) { at += 2 * sample.Second; a.Cleared = at }
		c.f.wait(3 * time.Minute)
		c.change(alerts, end)
		bodies := c.after(5 * time.Second)
		c.change(alerts[:20], func(a *records.Alert) { a.Cleared = 0 })
		c.f.wait(5 * time.Second)
		c.change(alerts[:20], end)
		ids := map[string]bool{}
		for _, body := range append(bodies, c.after(5*time.Second)...) {
			var d api.Delivery
			c.check(json.Unmarshal(body, &d))
			ids[d.ID] = true
		}
		if len(ids) != 3 {
			t.Errorf("three messages have the ids %v", ids)
		}
	})
}
