package hook

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// post is a message that is ready to go.
type post struct {
	ID     string
	At     sample.Time       // Of its last event.
	Body   []byte            // An api.Delivery, whatever the webhook's format.
	Raised []records.AlertID `cbor:",omitempty"` // All the alerts that it announces.
}

// compose makes one message of an event. It returns nil if its alerts have all been deleted.
// The id follows from what the message tells, so one that is made again after a restore keeps it.
func (c *Config) compose(hookID string, e event) (*post, error) {
	message := api.Delivery{Event: e.Type, Farm: e.Farm, MayBeRepeat: e.Repeat, Reminder: e.IsReminder, Incident: e.Incident, Alerts: []api.Alert{}}
	identity := sha256.New()
	fmt.Fprintln(identity, hookID, e.Type, e.Farm, int64(e.Since))
	if e.Turns != 0 {
		fmt.Fprintln(identity, e.Turns)
	}
	var worst []*index.Row
	slices.Sort(e.Alerts)
	if distinct := slices.Compact(slices.Clone(e.Alerts)); len(distinct) < len(e.Alerts) { // Two turns of one alert may add up to its next.
		fmt.Fprintln(identity, e.Alerts)
		e.Alerts = distinct
	}
	for _, id := range e.Alerts {
		row, err := index.GetRow(c.Archive, id)
		if err != nil {
			return nil, err
		}
		if row.Value == nil {
			continue
		}
		message.Count++
		worst = keepWorst(worst, row.Value)
		fmt.Fprintln(identity, id)
		if e.Type == api.HookSnapshotSaved && row.Value.Latest().State == records.Partial {
			message.Partial++
			fmt.Fprintln(identity, records.Partial)
		}
	}
	for _, row := range worst {
		message.Alerts = append(message.Alerts, c.Describe(new(row.View())))
	}
	switch {
	case e.Type == api.HookLinkRestored && !c.HasFarm(e.Farm):
		message.Link, message.Text = c.Site+"/fleet", notify.RemovedFarmText(e.Farm)
	case e.Farm != 0:
		message.Link, message.Text = c.Site+"/fleet", c.Sender.LinkText(e.Type, e.Farm, e.Since)
	case message.Count == 0 && e.Incident.ID != "" && e.Type == api.HookAlertCleared:
		message.Link = c.Site + "/"
	case message.Count == 0:
		return nil, nil
	default:
		message.Link, message.Text = c.Site+"/alerts/"+message.Alerts[0].ID, c.Sender.AlertsText(&message)
	}
	if e.IsReminder {
		message.Text = "Reminder. " + message.Text
	}
	if e.Repeat {
		message.Text += " This may be a repeat, since headquarters was restored."
		fmt.Fprintln(identity, "repeat")
	}
	message.Text += " " + message.Link
	message.ID = base32.StdEncoding.EncodeToString(identity.Sum(nil))[:26]
	body, err := json.Marshal(message)
	return &post{message.ID, e.At, body, e.raised()}, err
}

// keepWorst adds a row to those that are listed. The worst come first, so that a flood
// cannot hide an unrelated critical alert. Withdrawn ones come last.
func keepWorst(rows []*index.Row, row *index.Row) []*index.Row {
	at, _ := slices.BinarySearchFunc(rows, row, func(a, b *index.Row) int {
		return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(b.Alert.Severity, a.Alert.Severity),
			cmp.Compare(a.Alert.Time, b.Alert.Time), cmp.Compare(a.Alert.ID(), b.Alert.ID()))
	})
	rows = slices.Insert(rows, at, row)
	return rows[:min(len(rows), notify.Listed)]
}

func weight(row *index.Row) int {
	if row.Alert.Standing == records.Withdrawn {
		return 0
	}
	return 1
}
