package hook

import (
	"fmt"

	"github.com/windsnap/windsnap/internal/web/model"
)

// lanesOf returns the queues into which a webhook's events go, each as a webhook of its own. Every recipient
// of mail has one, since a server may refuse any of them, for a while or for good.
func lanesOf(hook model.Webhook) []model.Webhook {
	if len(hook.To) < 2 {
		return []model.Webhook{hook}
	}
	lanes := make([]model.Webhook, len(hook.To))
	for i := range lanes {
		lanes[i] = hook
		lanes[i].ID, lanes[i].To = fmt.Sprintf("%s#%d", hook.ID, i+1), hook.To[i:i+1]
	}
	return lanes
}

// queuesOf returns all the queues in which some webhooks may have events. Releases up to 0.2.0 had one for all recipients.
func queuesOf(hooks ...model.Webhook) (queues []model.Webhook) {
	for _, hook := range hooks {
		if len(hook.To) >= 2 {
			queues = append(queues, hook)
		}
		queues = append(queues, lanesOf(hook)...)
	}
	return queues
}
