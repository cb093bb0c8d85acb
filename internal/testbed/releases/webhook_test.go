//go:build releases && linux

package releases

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

func TestWhatWaitedForAWebhookOfThePreviousReleaseFollowsItsEdit(t *testing.T) {
	var told sync.Map
	orders := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var m api.Delivery
		if err := json.NewDecoder(r.Body).Decode(&m); err != nil || r.URL.Path != "/v2" || r.Header.Get("X-Key") != "k" {
			w.WriteHeader(http.StatusNotFound)
		}
		for i := 0; r.URL.Path == "/v2" && i < len(m.Alerts); i++ {
			told.Store(m.Alerts[i].ID, true)
		}
	}))
	t.Cleanup(orders.Close)
	f := newFleet(t, previous, 1)
	hq := f.hq[0]
	hook := must.Get(hq.AddWebhook(f.Context(), api.Webhook{URL: orders.URL + "/v1", Events: []string{api.HookAlertRaised}}))
	turbine := f.startTurbine()
	alert := f.firstOf(1, anyAlert)
	f.eventually("the webhook fails", func() bool {
		hooks, _ := hq.Webhooks(f.Context())
		return len(hooks) == 1 && hooks[0].Failing != nil
	})
	turbine.calm()
	hq.run(today)
	f.ready(hq)
	must.Get(hq.ChangeWebhook(f.Context(), hook.ID, api.WebhookChange{URL: new(orders.URL + "/v2"), Headers: map[string]string{"X-Key": "k"}}))
	f.eventually("the new address hears of the alert", func() bool {
		_, isTold := told.Load(alert.ID)
		return isTold
	})
}
