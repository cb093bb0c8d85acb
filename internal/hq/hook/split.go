package hook

import (
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// split puts an event back in its queue, at a key, as several, if its alerts only came together and did not happen so.
// A link's outage or a gateway's backlog makes no flood of them. What people do to many alerts at once is one.
func (c *Config) split(b *archive.Batch, hook *model.Webhook, key []byte, e event) (isSplit bool, err error) {
	if len(e.Alerts) <= notify.Listed || e.Type == api.HookAlertReviewed || e.Type == api.HookAlertAcked && hook.Pages() {
		return false, nil
	}
	happened, turns := map[records.AlertID]sample.Time{}, map[records.AlertID]int{}
	for _, id := range e.Alerts {
		row, err := index.GetRow(c.Archive, id)
		if err != nil {
			return false, err
		}
		if row.Value != nil {
			happened[id], turns[id] = e.timeOf(&row.Value.Alert, hook), turnsOf(row.Value)
		}
	}
	loads := notify.Loads(e.Alerts, func(id records.AlertID) sample.Time { return happened[id] })
	if len(loads) == 1 {
		return false, nil
	}
	for i, load := range loads {
		e.Alerts, e.Came = load, max(1, happened[load[0]])
		if e.Turns != 0 && !hook.Pages() { // The sum for all of them could be that of this load's next event.
			e.Turns = 0
			for _, id := range load {
				e.Turns += turns[id]
			}
		}
		index.Set(b, binary.BigEndian.AppendUint32(slices.Clip(key), uint32(i)), e)
	}
	return true, nil
}

// timeOf returns when an event befell one of its alerts. For a webhook that pages, an incident ends as a whole.
func (e event) timeOf(alert *records.Alert, hook *model.Webhook) sample.Time {
	switch {
	case e.Type == api.HookAlertCleared && !hook.Pages():
		return alert.Cleared
	case e.Type != api.HookAlertAcked:
		return alert.Time
	case alert.Ack == nil: // It was made here, and the farm does not show it yet.
		return 0
	}
	return alert.Ack.At
}
