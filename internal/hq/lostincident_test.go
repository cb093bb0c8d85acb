package hq_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// pagerDuty keeps incidents as the Events API does: only the trigger of a key that is not open wakes somebody.
type pagerDuty struct {
	*onCall
	open map[string]bool
}

func (r *rig) pagerDuty(hook model.Webhook) *pagerDuty {
	hook.Format, hook.Secret = api.FormatPagerDuty, "key"
	return &pagerDuty{r.onCall(hook), map[string]bool{}}
}

// has wants so many incidents to have been opened in a while, and so many to be open after it.
func (p *pagerDuty) has(wait time.Duration, opened, open int) {
	p.Helper()
	var got int
	for _, body := range p.after(wait) {
		var e struct {
			Action string `json:"event_action"`
			Key    string `json:"dedup_key"`
		}
		if p.check(json.Unmarshal(body, &e)); e.Action == "resolve" {
			delete(p.open, e.Key)
		} else if e.Action == "trigger" && !p.open[e.Key] {
			p.open[e.Key], got = true, got+1
		}
	}
	if got != opened || len(p.open) != open {
		p.Fatalf("%d incidents were opened, and %v are open; want %d and %d", got, p.open, opened, open)
	}
}

func (c *onCall) sendAgain(groups ...[]*assemble.Scope) {
	c.f.connect(c.any(), records.Hello{})
	for _, alerts := range groups {
		c.change(alerts, func(a *records.Alert) { a.Resent = true })
	}
}

func TestIncidentsThatARestoreLostAreResolved(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		p := r.pagerDuty(model.Webhook{IfUnacked: 20 * sample.Second})
		waiting := p.raise(3)
		p.change(waiting, recovery)
		p.has(5*time.Second, 0, 0)
		waiting = append(waiting, p.raise(3)...)
		p.change(waiting[3:], recovery)
		backup := r.backup()
		p.has(25*time.Second, 2, 2)
		var floods [3][]*assemble.Scope
		for i := range floods {
			floods[i] = p.raise(4)
			p.has(25*time.Second, 1, 3+i)
		}
		r.restore(backup)
		for _, scope := range append(waiting, floods[0]...) {
			acknowledge(scope.Alert)
		}
		for _, scope := range floods[0] {
			recovery(scope.Alert)
		}
		p.sendAgain(waiting, floods[0], floods[1], floods[2])
		p.change(floods[2], acknowledge)
		p.change(floods[2], recovery)
		p.has(time.Minute, 1, 1)
		p.change(floods[1], acknowledge)
		p.change(floods[1], recovery)
		p.has(20*time.Second, 0, 0)
	})
}

func TestALinksIncidentThatARestoreLostIsResolved(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		p := r.pagerDuty(model.Webhook{Events: []string{api.HookLinkLost}})
		p.has(5*time.Second, 0, 0)
		backup := r.backup()
		time.Sleep(80 * time.Second)
		p.has(0, 1, 1)
		r.restore(backup)
		p.sendAgain()
		p.has(10*time.Second, 0, 0)
	})
}

func TestAnAlertThatIsRaisedAgainWakesSomebodyAgain(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		p := r.pagerDuty(model.Webhook{})
		down, alerts := p.breakDown(), p.raise(2)
		for i := range alerts { // One of them has given the incident its name.
			p.change(alerts[i:i+1], recovery)
			p.has(5*time.Second, 0, 0)
			p.change(alerts[i:i+1], func(a *records.Alert) { a.Cleared = 0 })
		}
		down.isOver.Store(true)
		p.has(time.Minute, 3, 2)
		p.change(alerts, acknowledge)
		p.change(alerts, recovery)
		p.has(10*time.Second, 0, 0)
	})
}
