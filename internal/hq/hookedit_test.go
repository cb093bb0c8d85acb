package hq_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func (c *onCall) editHook(change func(*model.Webhook)) {
	p := c.any().Policy()
	p.Version, p.Webhooks = p.Version+1, slices.Clone(p.Webhooks)
	p.Webhooks[0].Edits++
	change(&p.Webhooks[0])
	c.check(c.any().SetPolicy(c.Context(), p))
}

// moved takes only what goes to the new address. The old one answers with a status, and asks for an hour's pause.
type moved struct {
	*onCall
	status int
}

const newAddress = "https://new.example/"

func (m moved) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.String() == newAddress {
		return m.onCall.RoundTrip(req)
	}
	return &http.Response{StatusCode: m.status, Header: http.Header{"Retry-After": {"3600"}}, Body: io.NopCloser(strings.NewReader("moved"))}, nil
}

func TestAnEditSendsWhatWaitedToTheNewAddressAtOnce(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusBadRequest} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				c := r.onCall(model.Webhook{Events: []string{api.HookAlertRaised, api.HookAlertCleared}})
				c.hooks = moved{c, status}
				alerts := c.raise(3)
				c.hears(20*time.Second, "")
				c.change(alerts, recovery)
				c.hears(3*time.Minute, "")
				c.editHook(func(w *model.Webhook) { w.URL = newAddress })
				c.hears(3*time.Second, "alert_raised 3, alert_cleared 3")
				if fleet, err := r.any().Fleet(r.Context()); err != nil || fleet.Undelivered != nil {
					r.Errorf("it still fails: %+v, %v", fleet.Undelivered, err)
				}
			})
		})
	}
}

func TestAnEditOfTheWaitMovesWhatWaitsAndRepeatsNothing(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{IfUnacked: sample.Hour})
		c.hears(5*time.Second, "")
		alerts := c.raise(3)
		c.change(alerts[:1], recovery)
		c.hears(20*time.Second, "")
		c.editHook(func(w *model.Webhook) { w.IfUnacked = sample.Minute })
		c.hears(35*time.Second, "")
		c.hears(10*time.Second, "alert_raised 3")
		c.editHook(func(w *model.Webhook) { w.Name, w.IfUnacked = "night duty", 2*sample.Minute })
		c.hears(3*time.Minute, "")

		late := c.raise(2)
		c.change(late[:1], acknowledge)
		c.hears(10*time.Second, "")
		c.editHook(func(w *model.Webhook) { w.Events, w.IfUnacked = w.Hears(), 0 })
		c.hears(5*time.Second, "alert_raised 1")
		c.change(alerts[1:], recovery)
		c.hears(3*time.Minute, "alert_cleared 2")
	})
}

func TestAnEditThatWidensAPagerPagesForWhatIsActive(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Format: api.FormatPagerDuty, Secret: "old", Farms: []int{2}})
		c.raise(1)
		c.gets(10 * time.Second)
		c.editHook(func(w *model.Webhook) { w.Farms = nil })
		c.gets(10*time.Second, `"trigger"`)
		c.editHook(func(w *model.Webhook) { w.Name = "on call" })
		c.gets(10 * time.Second)
		c.editHook(func(w *model.Webhook) { w.Secret = "another" })
		c.gets(10*time.Second, `"routing_key":"another"`)
	})
}

func TestEachChangeOfAVerdictIsAnEvent(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{Events: []string{api.HookAlertReviewed}})
		alerts := c.raise(2)
		review := func(verdict, note string) {
			ids := []records.AlertID{alerts[0].Alert.ID(), alerts[1].Alert.ID()}
			c.check(r.any().Review(r.Context(), ids, func(model.Review) (model.Review, error) {
				return model.Review{Verdict: verdict, Note: note, By: "ann", At: sample.Now()}, nil
			}))
		}
		review("", "Looking.")
		c.gets(5 * time.Second)
		seen := map[string]bool{}
		for _, verdict := range []string{"real", "false", "real", ""} {
			review(verdict, "Order a bearing.")
			bodies, want := c.after(5*time.Second), "The verdict of ann is: "+verdict+". Order a bearing."
			if verdict == "" {
				want = "taken back"
			}
			if len(bodies) != 1 || !strings.Contains(string(bodies[0]), want) || !strings.Contains(string(bodies[0]), "2 alerts reviewed") || seen[string(bodies[0][:34])] {
				r.Fatalf("after the verdict %q it gets %q", verdict, bodies)
			}
			seen[string(bodies[0][:34])] = true // Its id.
		}
	})
}
