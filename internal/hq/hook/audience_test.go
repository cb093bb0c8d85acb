package hook

import (
	"bytes"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestMailIsQueuedWhereAnEarlierReleaseLooks(t *testing.T) {
	mail := model.Webhook{ID: "w1", Events: []string{api.HookLinkLost}, To: []string{"a@example.com", "b@example.com"}}
	var b archive.Batch
	QueueLink(&b, Audience{Webhooks: []model.Webhook{mail}}, api.HookLinkLost, 1, 0)
	if len(b.Set) != 1 || !bytes.HasPrefix(b.Set[0].Key, eventsOf(mail.ID)) {
		t.Errorf("it is queued as %q", b.Set)
	}
}
