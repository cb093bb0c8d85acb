package hook

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/web/model"
)

// lanesOf returns the queues into which a webhook's events go, each as a webhook of its own. Every recipient
// of mail has one, since a server may refuse any of them, for a while or for good.
func lanesOf(hook model.Webhook) (lanes []model.Webhook) {
	for i, number := range hook.LaneNumbers() {
		lane := hook
		if number != 0 {
			lane.ID = fmt.Sprintf("%s#%d", hook.ID, number)
		}
		if len(hook.To) > 0 {
			lane.To = hook.To[i : i+1]
		}
		lanes = append(lanes, lane)
	}
	return lanes
}

// queuesOf returns all the queues in which some webhooks may have events. Releases up to 0.2.0 had one for all recipients.
func queuesOf(hooks ...model.Webhook) (queues []model.Webhook) {
	for _, hook := range hooks {
		if !slices.Contains(hook.LaneNumbers(), 0) {
			queues = append(queues, hook)
		}
		queues = append(queues, lanesOf(hook)...)
	}
	return queues
}
