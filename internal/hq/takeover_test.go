package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// setHooks replaces all webhooks by escalations, which wait for so many minutes and are named after that.
func (c *onCall) setHooks(event string, minutes ...int) {
	leader, _ := c.roles()
	policy := leader.Policy()
	policy.Version, policy.Webhooks = policy.Version+1, nil
	for _, m := range minutes {
		hook := model.Webhook{ID: "w" + time.Duration(m).String(), URL: "https://pager.example/", Events: []string{event}, IfUnacked: sample.Time(m) * sample.Minute}
		policy.Webhooks = append(policy.Webhooks, hook)
	}
	c.check(leader.SetPolicy(c.Context(), policy))
}

func TestAnEscalationThatIsReplacedLosesNoAlert(t *testing.T) {
	const raised = api.HookAlertRaised
	for name, replace := range map[string]func(*onCall){
		"removed first": func(c *onCall) {
			c.setHooks(raised)
			c.change(c.raise(1), recovery)
			c.hears(3*time.Minute, "")
			c.setHooks(raised, 1)
		},
		"added first": func(c *onCall) {
			c.change(c.raise(1), recovery)
			c.hears(3*time.Minute, "")
			c.setHooks(raised, 11, 1)
			c.f.wait(5 * time.Second)
			c.setHooks(raised, 1)
		},
		"as the leader dies": func(c *onCall) {
			c.change(c.raise(1), recovery)
			c.hears(3*time.Minute, "")
			c.setHooks(raised, 1)
			leader, _ := c.roles()
			c.powerOff(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				c := r.onCall(model.Webhook{IfUnacked: sample.Minute})
				c.change(c.raise(1), recovery)
				c.hears(12*time.Minute, "alert_raised 1, alert_cleared 1")
				c.setHooks(raised, 11)
				alerts := c.raise(6)
				c.change(alerts[:1], acknowledge)
				c.change(alerts[1:3], recovery)
				c.hears(5*time.Minute, "")
				replace(c)
				c.hears(time.Minute, "alert_raised 6")
				c.change(alerts[3:], recovery)
				c.hears(5*time.Minute, "alert_cleared 6")
			})
		})
	}
}

func TestANewEscalationWaitsFromWhenEachAlertCame(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Events: []string{api.HookSnapshotSaved}, Rules: []int{99}})
		c.change(c.raise(4), recovery) // Nobody was ever to be paged for these.
		c.hears(10*time.Minute, "")
		c.raise(2)
		c.hears(3*time.Minute, "")
		c.setHooks(api.HookAlertRaised, 5)
		c.raise(1)
		c.hears(110*time.Second, "")
		c.hears(20*time.Second, "alert_raised 2")
		c.hears(10*time.Minute, "alert_raised 1")
	})
}

func TestANewEscalationPagesForALinkThatIsStillLost(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{IfUnacked: 30 * sample.Minute, Events: []string{api.HookLinkLost}})
		time.Sleep(5 * time.Minute)
		c.setHooks(api.HookLinkLost, 2)
		time.Sleep(time.Minute)
		c.f.connect(r.any(), records.Hello{})
		c.hears(time.Minute, "link_lost 0, link_restored 0")
	})
}
