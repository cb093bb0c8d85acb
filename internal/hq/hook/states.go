package hook

import (
	"context"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// statesOf stands for a webhook's id in the key of its states' failure.
func statesOf(hookID string) string { return hookID + "#states" }

// showStates keeps the turbines' states at each MQTT webhook's broker, until ctx ends.
func (c *Config) showStates(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	ended := map[string]chan struct{}{}
	for ok := true; ok; ok = chans.Sleep(ctx, pageEvery) {
		for id, done := range ended {
			select {
			case <-done:
				delete(ended, id)
			default:
			}
		}
		for _, hook := range c.Policy().Webhooks {
			if hook.Format == api.FormatMQTT && ended[hook.ID] == nil {
				done := make(chan struct{})
				ended[hook.ID] = done
				work.Go(func() {
					defer close(done)
					c.Sender.Show(ctx, c.board(hook.ID))
				})
			}
		}
	}
}

func (c *Config) board(hookID string) notify.Board {
	return notify.Board{
		Hook: func() (model.Webhook, bool) {
			hooks := c.Policy().Webhooks
			if i := slices.IndexFunc(hooks, func(w model.Webhook) bool { return w.ID == hookID && w.Format == api.FormatMQTT }); i >= 0 {
				return hooks[i], true
			}
			return model.Webhook{}, false
		},
		States: c.States,
		// A leader that wakes from a freeze would take the connection from its successor.
		MayConnect: func(ctx context.Context) bool { return c.Leads(ctx) == nil },
		Outcome: func(ctx context.Context, err error) {
			if noted := c.noteOutcome(ctx, statesOf(hookID), sample.Now(), err); noted != nil && ctx.Err() == nil {
				c.Log.Warn("could not publish the turbines' states", "webhook", hookID, "error", noted)
			}
		},
	}
}
