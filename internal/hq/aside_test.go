package hq_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// censor refuses the messages that have some words, until it relents.
type censor struct {
	http.RoundTripper
	words   []string
	relents atomic.Bool
}

func (c *censor) RoundTrip(req *http.Request) (*http.Response, error) {
	body := must.Get(io.ReadAll(must.Get(req.GetBody())))
	if c.relents.Load() || slices.ContainsFunc(c.words, func(word string) bool { return !bytes.Contains(body, []byte(word)) }) {
		return c.RoundTripper.RoundTrip(req)
	}
	return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
}

func TestARefusedMessageHoldsUpOnlyItsOwnAlerts(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		want := []string{api.HookAlertRaised, api.HookAlertCleared}
		hook, rule, f := r.listen(want...), r.rule(oilRule), r.farm(1)
		leader, other := r.roles()
		f.connect(other, records.Hello{})
		refused, later := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now())
		filter := &censor{RoundTripper: r.hooks, words: []string{api.HookAlertRaised, refused.Alert.ID().String()}}
		r.hooks = filter
		heard := func(scope *assemble.Scope) (events []string) {
			for _, d := range hook.about(scope) {
				events = append(events, d.Event)
			}
			return events
		}
		for _, scope := range []*assemble.Scope{refused, later} {
			f.raise(scope)
			f.wait(10 * time.Minute)
			scope.Alert.Rev, scope.Alert.Cleared = 1, sample.Now()
			f.raise(scope)
			f.wait(5 * time.Second)
		}
		if len(heard(refused)) > 0 || !slices.Equal(heard(later), want) {
			r.Fatalf("it heard %v of the refused alert, and %v of the later", heard(refused), heard(later))
		}

		r.powerOff(leader)
		time.Sleep(time.Minute)
		filter.relents.Store(true)
		time.Sleep(20 * time.Minute)
		if !slices.Equal(heard(refused), want) {
			r.Errorf("in the end it heard %v of the refused alert", heard(refused))
		}
	})
}

func TestManyRefusedMessagesHoldUpNoOther(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, rule, f := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1)
		filter := &censor{RoundTripper: r.hooks, words: []string{`"turbine":1,`}}
		r.hooks = filter
		var refused []*assemble.Scope
		for i := range 70 {
			refused = append(refused, r.alert(rule, 1, 1, sample.Now()))
			f.raise(refused[i])
			f.wait(3 * time.Second)
			if i%60 != 9 {
				continue
			}
			other := r.alert(rule, 1, 2, sample.Now())
			f.raise(other)
			if f.wait(5 * time.Second); len(hook.about(other)) != 1 {
				r.Fatalf("after %d refused messages, another is held up", i+1)
			}
		}
		filter.relents.Store(true)
		time.Sleep(11 * time.Minute)
		if i := slices.IndexFunc(refused, func(s *assemble.Scope) bool { return len(hook.about(s)) != 1 }); i >= 0 {
			r.Errorf("in the end it heard %d times of alert %d", len(hook.about(refused[i])), i)
		}
	})
}

// ponderer takes minutes over a message that has some words, as a mail server may.
type ponderer struct {
	http.RoundTripper
	words string
}

func (p ponderer) RoundTrip(req *http.Request) (*http.Response, error) {
	if body := must.Get(io.ReadAll(must.Get(req.GetBody()))); bytes.Contains(body, []byte(p.words)) && bytes.Contains(body, []byte(api.HookAlertRaised)) {
		time.Sleep(3 * time.Minute)
	}
	return p.RoundTripper.RoundTrip(req.WithContext(context.Background()))
}

func TestAHungMessageHoldsUpOnlyItsOwnAlerts(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, rule, f := r.listen(api.HookAlertRaised, api.HookAlertCleared), r.rule(oilRule), r.connected(1)
		hung, later := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now())
		r.hooks = ponderer{r.hooks, hung.Alert.ID().String()}
		f.raise(hung)
		f.wait(5 * time.Second)
		hung.Alert.Rev, hung.Alert.Cleared = 1, sample.Now()
		f.raise(hung, later)
		if f.wait(20 * time.Second); len(hook.about(later)) != 1 || len(hook.about(hung)) != 0 {
			r.Errorf("it heard %v of the hung alert, and %v of the later", hook.about(hung), hook.about(later))
		}
		f.wait(3 * time.Minute)
		if got := hook.about(hung); len(got) != 2 || got[0].Event != api.HookAlertRaised {
			r.Errorf("in the end it heard %v", got)
		}
	})
}

func TestMessagesThatAnEarlierReleaseSetAsideAreSent(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, scope := r.listen(api.HookAlertRaised), r.alert(r.rule(oilRule), 1, 1, sample.Now())
		body := must.Get(json.Marshal(api.Delivery{ID: "m", Event: api.HookAlertRaised, Alerts: []api.Alert{{ID: scope.Alert.ID().String()}}}))
		r.check(r.any().Store(index.HookPosts.Named(r.any().Policy().Webhooks[0].ID+"/aside"), []map[string]any{{"ID": "m", "At": sample.Now(), "Body": body}}))
		r.powerOff(r.machines...)
		r.boot(r.machines[0])
		if time.Sleep(time.Minute); len(hook.about(scope)) != 1 {
			r.Errorf("it heard %v", hook.about(scope))
		}
	})
}
