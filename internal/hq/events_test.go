package hq_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func eventsOf(deliveries []api.Delivery) (events []string) {
	for _, d := range deliveries {
		events = append(events, d.Event)
	}
	return events
}

func TestWebhooksFollowAnAlertsStanding(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook := r.listen(api.HookEvents()...)
		rule, f := r.rule(oilRule), r.connected(1)
		right, wrong := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now())
		right.Alert.Standing, right.Alert.Value = records.Provisional, 96.5
		wrong.Alert.Standing = records.Provisional
		f.raise(right, wrong)
		f.wait(5 * time.Second)
		right.Alert.Rev, right.Alert.Standing = 1, records.Confirmed
		wrong.Alert.Rev, wrong.Alert.Standing, wrong.Alert.Cleared = 1, records.Withdrawn, sample.Now()
		wrong.Alert.StandingReason = "Late samples were inside the limit."
		f.raise(right, wrong)
		r.check(r.any().Act(r.Context(), 1, []records.Action{{Alert: right.Alert.ID(), Clear: true, Ack: records.Ack{By: "ada", At: sample.Now()}}}))
		right.Alert.Rev, right.Alert.Cleared = 2, sample.Now()
		f.raise(right)
		f.wait(15 * time.Second)

		for scope, second := range map[*assemble.Scope]string{right: api.HookAlertConfirmed, wrong: api.HookAlertWithdrawn} {
			if got := eventsOf(hook.about(scope)); !slices.Equal(got, []string{api.HookAlertRaised, second, api.HookAlertCleared}) {
				r.Fatalf("turbine %d: %v", scope.Alert.Key.Turbine, got)
			}
		}
		for text, want := range map[string]string{
			hook.about(right)[0].Text: "provisional", hook.about(right)[1].Text: "96.5 °C", hook.about(wrong)[1].Text: wrong.Alert.StandingReason,
		} {
			if !strings.Contains(text, want) {
				r.Errorf("%q lacks %q", text, want)
			}
		}
		if found, _ := r.any().Alerts(r.Context(), model.Query{Standing: records.Withdrawn}); len(found) != 1 || found[0].ID() != wrong.Alert.ID() {
			r.Errorf("withdrawn: %+v", found)
		}
	})
}

func TestAWebhookHearsOnlyWhatItsFilterSelects(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		hook, chosen, other := r.listen(api.HookAlertRaised), r.rule(oilRule), r.rule(gearboxRule)
		narrowed := r.any().Policy().Webhooks[0]
		narrowed.Farms, narrowed.Rules, narrowed.Severity = []int{1}, []int{chosen.ID}, plan.Alert
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 2, Webhooks: []model.Webhook{narrowed}}))
		now := sample.Now()
		wanted, mild := r.alert(chosen, 1, 1, now), r.alert(chosen, 1, 2, now)
		mild.Alert.Severity = plan.Warn
		r.connected(1).raise(wanted, mild, r.alert(other, 1, 1, now))
		r.connected(2).raise(r.alert(chosen, 2, 1, now))
		time.Sleep(15 * time.Second)
		if got := hook.about(wanted); len(got) != 1 || got[0].Count != 1 {
			r.Errorf("it heard %+v", got)
		}
	})
}

func TestALostLinkIsToldOnceThroughAFailover(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		hook := r.listen(api.HookLinkLost, api.HookLinkRestored)
		f := r.connected(1)
		r.check(f.pipe.Close())
		time.Sleep(2 * time.Minute)
		leader, other := r.roles()
		r.powerOff(leader)
		time.Sleep(2 * time.Minute)
		f.connect(other, records.Hello{})
		f.wait(20 * time.Second)
		var heard []string
		hook.locked(func() {
			for _, body := range hook.accepted {
				var d api.Delivery
				r.check(json.Unmarshal(body, &d))
				heard = append(heard, fmt.Sprint(d.Event, d.Farm))
			}
		})
		if !slices.Equal(heard, []string{"link_lost1", "link_restored1"}) {
			r.Errorf("it heard %v", heard)
		}
	})
}

func TestAReviewOutlastsAllThatTheFarmSendsLater(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		pending := *scope.Alert
		pending.Snapshot = ""
		f.send(records.Up{Alerts: []records.Alert{pending}})
		review := model.Review{Verdict: "real fault", Hold: true}
		r.check(r.any().Review(r.Context(), []records.AlertID{pending.ID()}, func(model.Review) (model.Review, error) { return review, nil }))
		f.raise(scope)
		scope.Alert.Rev, scope.Alert.Cleared = 1, sample.Now()
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		if got, err := r.any().Alert(r.Context(), pending.ID()); err != nil || got.Review != review {
			r.Errorf("its review is %+v: %v", got.Review, err)
		}
	})
}

func TestAPendingAlertIsToldOfAtOnceAndOnlyOnce(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook := r.listen(api.HookAlertRaised, api.HookAlertConfirmed, api.HookAlertCleared)
		rule, f := r.rule(oilRule), r.connected(1)
		scope := r.alert(rule, 1, 1, sample.Now())
		pending := *scope.Alert
		pending.Snapshot, pending.Standing = "", records.Provisional
		ended := pending
		ended.Cleared = pending.Time + sample.Second
		committed := ended
		committed.Snapshot = scope.Alert.Snapshot
		confirmed := committed
		confirmed.Rev, confirmed.Standing = 1, records.Confirmed

		var want []string
		for _, step := range []struct {
			alert records.Alert
			event []string
		}{
			{pending, []string{api.HookAlertRaised}}, {pending, nil}, {ended, []string{api.HookAlertCleared}}, {pending, nil},
			{committed, nil}, {confirmed, []string{api.HookAlertConfirmed}},
		} {
			f.send(records.Up{Alerts: []records.Alert{step.alert}})
			f.wait(2 * time.Second)
			want = append(want, step.event...)
			if got := eventsOf(hook.about(scope)); !slices.Equal(got, want) {
				r.Fatalf("after %+v: got %v, want %v", step.alert, got, want)
			}
		}
	})
}
