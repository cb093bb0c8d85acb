package hook

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// SendTest makes one attempt to give each of a webhook's receivers a test message. Its error is for admins alone.
func SendTest(ctx context.Context, c Config, hook model.Webhook) (err error) {
	m := api.Delivery{ID: rand.Text(), Event: api.HookTest, Link: c.Site + "/", Alerts: []api.Alert{}}
	m.Text = "This is a test from windsnap. Nothing is wrong. " + m.Link
	if hook.IsPager() {
		m.Incident = api.Incident{ID: "test-" + m.ID, Severity: max(hook.Severity, plan.Warn).String()}
		if len(hook.Farms) > 0 {
			m.Incident.Farm = hook.Farms[0]
		}
	}
	for _, lane := range lanesOf(hook) {
		if failed := c.Sender.Send(ctx, lane, must.Get(json.Marshal(m))); failed != nil {
			err = errors.Join(err, errors.New(notify.ForAdmins(failed)))
		} else {
			c.forgetFailure(ctx, lane.ID)
		}
	}
	return err
}
