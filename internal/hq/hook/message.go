package hook

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// listed is how many alerts a message spells out.
const listed = 20

// post is a message that is ready to go.
type post struct {
	ID   string
	At   sample.Time // Of its last event.
	Body []byte
}

// compose makes one message of alerts. It returns nil if they have all been deleted.
func (c *Config) compose(last event, ids []records.AlertID) (*post, error) {
	slices.Sort(ids)
	var rows []*index.Row
	message := api.Delivery{ID: rand.Text(), Event: last.Type}
	for _, id := range slices.Compact(ids) {
		row, err := index.GetRow(c.Archive, id)
		if err != nil {
			return nil, err
		}
		if row.Value == nil {
			continue
		}
		message.Count++
		// The worst come first, so that a flood cannot hide an unrelated critical alert.
		at, _ := slices.BinarySearchFunc(rows, row.Value, func(a, b *index.Row) int {
			return cmp.Or(cmp.Compare(b.Alert.Severity, a.Alert.Severity), cmp.Compare(a.Alert.Time, b.Alert.Time))
		})
		rows = slices.Insert(rows, at, row.Value)
		rows = rows[:min(len(rows), listed)]
		if last.Type == api.HookSnapshotSaved && row.Value.Latest().State == records.Partial {
			message.Partial++
		}
	}
	if len(rows) == 0 {
		return nil, nil
	}
	for _, row := range rows {
		message.Alerts = append(message.Alerts, c.Describe(new(row.View())))
	}
	message.Link = c.Site + "/alerts/" + message.Alerts[0].ID
	message.Text = headline(&message) + " " + message.Link
	body, err := json.Marshal(message)
	return &post{message.ID, last.At, body}, err
}

func headline(m *api.Delivery) string {
	first := &m.Alerts[0]
	what := fmt.Sprintf("farm %d", first.Farm)
	if first.Turbine != 0 {
		what += fmt.Sprintf(", turbine %d", first.Turbine)
	}
	what += fmt.Sprintf(": %s (%s)", cmp.Or(first.RuleName, fmt.Sprintf("rule %d", first.Rule)), first.Severity)
	switch {
	case m.Event == api.HookAlertRaised && m.Count == 1:
		return "Alert on " + what + "."
	case m.Event == api.HookAlertRaised:
		return fmt.Sprintf("%d alerts, led by %s.", m.Count, what)
	case m.Count == 1:
		return fmt.Sprintf("Snapshot saved, %s, for %s.", first.State, what)
	}
	return fmt.Sprintf("Snapshots saved for %d alerts, %d of them partial, led by %s.", m.Count, m.Partial, what)
}
