package hook

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestAWebhookThatAnEarlierReleaseHasStoredCountsAsToldOfNothing(t *testing.T) {
	stored := model.Policy{Webhooks: []model.Webhook{{ID: "1", URL: "https://pager.example/"}}}
	old, began := &stored.Webhooks[0], sample.Now()
	if since := toldSince(old, old); since != sample.Forever {
		t.Errorf("it has been told of all since %v", since)
	}
	if dated := &Dated(stored, stored).Webhooks[0]; toldSince(dated, dated) < began || toldSince(dated, dated) > sample.Now() {
		t.Errorf("once stored again, it has been told of all since %v", dated.Since)
	}
}
