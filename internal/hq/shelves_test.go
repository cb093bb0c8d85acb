package hq_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// listen adds a webhook that accepts everything.
func (r *rig) listen(events ...string) *receiver {
	c := &receiver{TB: r, open: true}
	r.hooks = c
	r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, Webhooks: []model.Webhook{
		{ID: "good", URL: "https://good.example/", Secret: "secret", Events: events},
	}}))
	return c
}

// about returns the accepted messages that list an alert.
func (c *receiver) about(scope *assemble.Scope) (out []api.Delivery) {
	c.locked(func() {
		for _, body := range c.accepted {
			var d api.Delivery
			if err := json.Unmarshal(body, &d); err != nil {
				c.Error(err)
			}
			for _, a := range d.Alerts {
				if a.ID == scope.Alert.ID().String() {
					out = append(out, d)
				}
			}
		}
	})
	return out
}

func TestAnAlertIsShelvedOnlyWhileAShelfIsInForce(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		hook := r.listen(api.HookAlertRaised)
		rule, f := r.rule(oilRule), r.connected(1)
		want := func(what string, scope *assemble.Scope, shelved bool, webhooks int) {
			r.Helper()
			a, err := r.any().Alert(r.Context(), scope.Alert.ID())
			r.check(err)
			if sent := len(hook.about(scope)); a.Shelved != shelved || sent != webhooks {
				r.Errorf("%s: shelved is %v, after %d webhooks", what, a.Shelved, sent)
			}
		}
		now := sample.Now()
		under, before, brief := r.alert(rule, 1, 1, now), r.alert(rule, 1, 2, now), r.alert(rule, 1, 1, now+1)
		brief.Alert.Cleared = now + 2
		before.Alert.Shelved = true // By a shelf that the farm has not heard the end of.
		farms := records.Shelf{ID: "farm's", Farm: 1, Turbine: 1, From: now, Until: now + sample.Minute, Changed: now}
		f.send(records.Up{Alerts: []records.Alert{*under.Alert, *before.Alert, *brief.Alert}, Shelves: []records.Shelf{farms}})
		f.wait(20 * time.Second)
		want("raised under a shelf", under, true, 0)
		want("raised under none", before, false, 1)

		later := records.Shelf{ID: "later", Farm: 1, Turbine: 2, From: sample.Now(), Until: now + sample.Minute, Changed: now}
		r.check(r.any().Shelve(r.Context(), later))
		f.wait(promptly)
		want("shelved while active", before, true, 1)

		f.wait(time.Minute)
		want("its shelf has expired", under, false, 1)
		want("announced before its shelf", before, false, 1)
		want("cleared under its shelf", brief, true, 0)
	})
}

func TestAnAlertThatClearsUnderAShelfStaysShelved(t *testing.T) {
	for name, tell := range map[string]func(*records.Alert) []records.Alert{
		"with no quorum": func(a *records.Alert) []records.Alert {
			a.Cleared = a.Time + 1
			pending := *a
			pending.Snapshot = ""
			return []records.Alert{pending, *a}
		},
		"with a slow clock": func(a *records.Alert) []records.Alert {
			a.Time -= 2 * sample.Minute
			active := *a
			a.Cleared, a.Rev = a.Time+sample.Second, 1
			return []records.Alert{active, *a}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				hook, rule, f := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1)
				now := sample.Now()
				r.check(r.any().Shelve(r.Context(), records.Shelf{ID: "crew", Farm: 1, Turbine: 1, From: now, Until: now + sample.Hour, Changed: now}))
				f.wait(promptly)
				scope := r.alert(rule, 1, 1, sample.Now())
				scope.Alert.Raised = sample.Now()
				for _, a := range tell(scope.Alert) {
					f.send(records.Up{Alerts: []records.Alert{a}})
					f.wait(20 * time.Second)
				}
				a, err := r.any().Alert(r.Context(), scope.Alert.ID())
				r.check(err)
				if heard := hook.about(scope); !a.Shelved || len(heard) > 0 {
					r.Errorf("shelved is %t, and a webhook heard %+v", a.Shelved, heard)
				}
			})
		})
	}
}

func TestABacklogOfAShelvedTimeIsShelvedThoughItComesLater(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, rule, f := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1)
		now := sample.Now()
		r.check(r.any().Shelve(r.Context(), records.Shelf{ID: "crew", Farm: 1, Turbine: 1, From: now, Until: now + sample.Minute, Changed: now}))
		f.wait(2 * time.Minute)
		scope := r.alert(rule, 1, 1, now+10*sample.Second)
		scope.Alert.Raised, scope.Alert.Cleared = sample.Now(), now+20*sample.Second
		f.raise(scope)
		f.wait(20 * time.Second)
		a, err := r.any().Alert(r.Context(), scope.Alert.ID())
		r.check(err)
		if heard := hook.about(scope); !a.Shelved || len(heard) > 0 {
			r.Errorf("shelved is %t, and a webhook heard %+v", a.Shelved, heard)
		}
	})
}

func TestAShelfThatComesLateCoversAnAlertThatClearedUnderIt(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(oilRule), r.connected(1)
		f.wait(promptly)
		now := sample.Now()
		scope := r.alert(rule, 1, 1, now-10*sample.Second)
		scope.Alert.Cleared = now
		f.raise(scope)
		f.wait(20 * time.Second)
		from := now - sample.Second
		f.send(records.Up{Shelves: []records.Shelf{{ID: "crew", Farm: 1, Turbine: 1, From: from, Until: now + sample.Second, Changed: from}}})
		f.wait(20 * time.Second)
		a, err := r.any().Alert(r.Context(), scope.Alert.ID())
		if r.check(err); !a.Shelved {
			r.Error("it is shelved only at its farm")
		}
	})
}

func TestALateShelfCountsThoughHeadquartersStopsAsItComes(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f, now := r.rule(oilRule), r.connected(1), sample.Now()
		scope := r.alert(rule, 1, 1, now-10*sample.Second)
		scope.Alert.Cleared = now
		f.raise(scope)
		f.wait(20 * time.Second)
		f.send(records.Up{Shelves: []records.Shelf{{ID: "crew", Farm: 1, Turbine: 1, From: now - 1, Until: now + sample.Second, Changed: now}}})
		r.powerOff(r.machines...)
		r.boot(r.machines[0])
		r.settle()
		time.Sleep(20 * time.Second)
		if !must.Get(r.any().Alert(r.Context(), scope.Alert.ID())).Shelved {
			r.Error("it is shelved only at its farm")
		}
	})
}

func TestAShelvedAlertIsAnnouncedOnceItIsFoundToBeOfABacklog(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, rule, f, now := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1), sample.Now()
		r.check(r.any().Shelve(r.Context(), records.Shelf{ID: "crew", Farm: 1, Turbine: 1, From: now, Until: now + sample.Hour}))
		scope := r.alert(rule, 1, 1, now-sample.Minute)
		scope.Alert.Raised = now
		f.raise(scope)
		scope.Alert.Rev, scope.Alert.Cleared, scope.Alert.Backlogged = 1, now-sample.Second, true
		f.raise(scope)
		if f.wait(20 * time.Second); len(hook.about(scope)) != 1 {
			r.Errorf("a webhook heard %+v", hook.about(scope))
		}
	})
}
