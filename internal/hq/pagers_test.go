package hq_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// outage stands before the receiver, and answers 503 until it is over.
type outage struct {
	*onCall
	isOver  atomic.Bool
	refused atomic.Int32
}

func (c *onCall) breakDown() *outage {
	o := &outage{onCall: c}
	c.hooks = o
	return o
}

func (o *outage) RoundTrip(req *http.Request) (*http.Response, error) {
	if o.isOver.Load() {
		return o.onCall.RoundTrip(req)
	}
	o.refused.Add(1)
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader("out to lunch"))}, nil
}

// gets wants one message for each text, which it must contain.
func (c *onCall) gets(wait time.Duration, texts ...string) {
	c.Helper()
	bodies := c.after(wait)
	if len(bodies) != len(texts) {
		c.Fatalf("it gets %q, want %q", bodies, texts)
	}
	for i, text := range texts {
		if !bytes.Contains(bodies[i], []byte(text)) {
			c.Fatalf("it gets %q, want %q", bodies, texts)
		}
	}
}

func TestAShortFaultRingsForTenMinutesFromItsDelivery(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Format: api.FormatPagerDuty, Secret: "key"})
		down := c.breakDown()
		c.change(c.raise(1), recovery)
		c.gets(9 * time.Minute)
		down.isOver.Store(true)
		c.gets(5*time.Minute, `"trigger"`)
		c.gets(9 * time.Minute)
		c.gets(2*time.Minute, `"resolve"`)
	})
}

func TestAlertmanagerIsRefreshedOutsideTheHours(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		now := time.Now().UTC()
		hours := now.Add(-time.Hour).Format("15:04-") + now.Add(2*time.Minute).Format("15:04")
		c := r.onCall(model.Webhook{Format: api.FormatAlertmanager, Hours: must.Get(model.ParseHours(hours, "UTC"))})
		c.raise(1)
		c.after(150 * time.Second)
		c.gets(2*time.Minute, "Critical", "Critical")
	})
}

func TestAPagedAlertIsFollowedUnderAShelf(t *testing.T) {
	withdrawal := func(a *records.Alert) { a.Standing = records.Withdrawn; recovery(a) }
	for event, change := range map[string]func(*records.Alert){api.HookAlertCleared: recovery, api.HookAlertWithdrawn: withdrawal, api.HookAlertAcked: acknowledge} {
		t.Run(event, func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				c := r.onCall(model.Webhook{Repeat: 10 * sample.Minute})
				alerts := c.raise(1)
				c.hears(5*time.Second, "alert_raised 1")
				c.f.send(records.Up{Shelves: []records.Shelf{{ID: "crew", Farm: 1, Turbine: 1, Until: sample.Now() + sample.Hour}}})
				c.hears(70*time.Second, "")
				c.change(alerts, change)
				c.hears(70*time.Second, event+" 1")
				if event == api.HookAlertAcked {
					c.change(alerts, recovery)
					c.hears(5*time.Second, "alert_cleared 1")
				}
				c.hears(70*time.Second, "")
			})
		})
	}
}

func TestAnEndedAlertThatARestoreLostStillPages(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Repeat: 10 * sample.Minute})
		unseen, seen := c.alert(c.oil, 1, 1, sample.Now()), c.alert(c.oil, 1, 2, sample.Now())
		acknowledge(seen.Alert)
		for _, a := range []*records.Alert{unseen.Alert, seen.Alert} {
			a.Resent, a.Cleared = true, sample.Now()
		}
		c.f.raise(unseen, seen)
		c.gets(5*time.Second, "may be a repeat", `"event":"alert_cleared"`)
	})
}

func TestAFullHeadquartersSaysThatItIsBlind(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Events: []string{api.HookLinkLost}})
		down := c.breakDown()
		c.hears(5*time.Second, "")
		for _, m := range r.machines {
			m.disk.SetFree(10 << 20)
		}
		time.Sleep(80 * time.Second)
		if fleet, err := r.any().Fleet(r.Context()); err != nil || len(fleet.Undelivered) != 1 || !strings.Contains(fleet.Undelivered[0].Reason, "out to lunch") {
			t.Errorf("the failures are %+v (%v)", fleet.Undelivered, err)
		}
		down.isOver.Store(true)
		time.Sleep(40 * time.Second)
		c.hears(0, "link_lost 0")
	})
}

func TestAFailoverDelaysNoNewsOfALink(t *testing.T) {
	for _, failsAfter := range []time.Duration{50 * time.Second, 70 * time.Second} {
		t.Run(failsAfter.String(), func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				c := r.onCall(model.Webhook{Events: []string{api.HookLinkLost, api.HookLinkRestored}})
				time.Sleep(failsAfter)
				leader, _ := r.roles()
				r.powerOff(leader)
				time.Sleep(80*time.Second - failsAfter)
				c.hears(0, "link_lost 0")
				c.f.connect(r.any(), records.Hello{})
				c.hears(10*time.Second, "link_restored 0")
			})
		})
	}
}

func TestTheLinkOfARemovedFarmStopsPaging(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		c := r.onCall(model.Webhook{Repeat: sample.Minute, Events: []string{api.HookLinkLost}})
		r.connected(2)
		c.hears(80*time.Second, "link_lost 0")
		smaller := catalog.Reference(1, 3)
		smaller.Version = r.cat.Version + 1
		r.edit(model.Edit{Catalog: smaller})
		c.gets(3*time.Minute, "no longer in the layout")
	})
}

// To itself, a leader that wakes from a freeze is like one whose fellows have only just gone.
func TestALeaderThatMayHaveBeenReplacedSendsNothing(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Format: api.FormatPagerDuty, Secret: "key"})
		down := c.breakDown()
		leader, _ := r.roles()
		c.raise(1)
		r.await("a first try", time.Minute, func() bool { return down.refused.Load() > 0 })
		time.Sleep(notify.FirstRetry - 200*time.Millisecond)
		r.powerOff(slices.DeleteFunc(r.live(), func(m *machine) bool { return m == leader })...)
		down.isOver.Store(true)
		time.Sleep(5 * time.Second)
		c.gets(0)
	})
}

func TestAnActiveAlertOutlastsADaysOutage(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		c := &onCall{rig: r, f: r.connected(1), oil: r.rule(oilRule)}
		down := c.breakDown()
		hook := model.Webhook{ID: "w", URL: "https://pager.example/", Events: []string{api.HookAlertRaised}}
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, Webhooks: []model.Webhook{hook}}))
		c.change(c.raise(2), acknowledge)
		c.hears(5*time.Second, "")
		c.raise(1)
		r.powerOff(r.machines...)
		time.Sleep(25 * time.Hour)
		down.isOver.Store(true)
		r.boot(r.machines[0])
		c.hears(30*time.Second, "alert_raised 1")
	})
}

func TestAfterAnOutageOnlyWhatNeedsSomebodyPages(t *testing.T) {
	for _, format := range []string{api.FormatPagerDuty, api.FormatJSON} {
		t.Run(format, func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				c := r.onCall(model.Webhook{Format: format, Secret: "key", Repeat: sample.Hour})
				down := c.breakDown()
				answered := c.raise(1)
				c.gets(10 * time.Second)
				c.change(answered, acknowledge)
				c.raise(1)
				c.gets(10 * time.Second)
				c.f.send(records.Up{Shelves: []records.Shelf{{ID: "crew", Farm: 1, Turbine: 1, Until: sample.Now() + 2*sample.Minute}}})
				c.gets(2 * time.Second)
				down.isOver.Store(true)
				c.rings(time.Minute, 0)
				c.rings(3*time.Minute, 1)
			})
		})
	}
}

func TestAnOutageAcrossTheEndOfTheHoursPutsAPageOff(t *testing.T) {
	for _, format := range []string{api.FormatPagerDuty, api.FormatJSON} {
		t.Run(format, func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				now := time.Now().UTC()
				hours := now.Add(5*time.Minute).Format("15:04-") + now.Add(time.Minute).Format("15:04")
				c := r.onCall(model.Webhook{Format: format, Secret: "key", Hours: must.Get(model.ParseHours(hours, "UTC"))})
				down := c.breakDown()
				c.raise(1)
				c.gets(time.Minute)
				down.isOver.Store(true)
				c.rings(3*time.Minute, 0)
				c.rings(6*time.Minute, 1)
			})
		})
	}
}

// rings wants so many messages that announce an alert.
func (c *onCall) rings(wait time.Duration, want int) {
	c.Helper()
	pages := slices.DeleteFunc(c.after(wait), func(body []byte) bool {
		return !bytes.Contains(body, []byte(`"trigger"`)) && !bytes.Contains(body, []byte(api.HookAlertRaised))
	})
	if len(pages) != want {
		c.Fatalf("it gets %d pages, want %d", len(pages), want)
	}
}

func TestRemindersOfALostLinkDoNotPileUpInAnOutage(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Repeat: sample.Minute, Events: []string{api.HookLinkLost}})
		down := c.breakDown()
		down.isOver.Store(true)
		c.hears(5*time.Second, "")
		time.Sleep(90 * time.Second)
		c.hears(0, "link_lost 0")
		down.isOver.Store(false)
		time.Sleep(3 * time.Minute)
		down.isOver.Store(true)
		var got int
		r.await("a reminder", 5*time.Minute, func() bool { got += len(c.after(0)); return got > 0 })
		if time.Sleep(time.Second); got+len(c.after(0)) != 1 {
			r.Error("it gets every reminder of its outage")
		}
	})
}
