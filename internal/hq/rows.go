package hq

import (
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/hook"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// rowWriter adds changed alerts to one batch, with what follows from each change:
// whether the alert is shelved, and whom to tell.
type rowWriter struct {
	shelves   records.Shelves
	to        hook.Audience
	now       sample.Time
	restored  sample.Time
	news      hook.News
	reshelves bool // Also the alerts that had cleared.
}

func (h *HQ) audience() hook.Audience {
	return h.Policy().Webhooks
}

func (h *HQ) newRowWriter() *rowWriter {
	return &rowWriter{shelves: h.Shelves(), to: h.audience(), now: sample.Now(), restored: h.restoredAt(), news: hook.News{}}
}

// put stores after, which nobody else may have yet, in place of before.
func (w *rowWriter) put(b *archive.Batch, before index.Record[index.Row], after *index.Row) {
	old := before.Value
	if a := after.View().Alert; old == nil || a.Cleared == 0 || a.Cleared != old.View().Cleared || a.Backlogged != old.Alert.Backlogged || w.reshelves {
		after.Alert.Shelved = w.shelves.Cover(&a, w.now)
	} else {
		after.Alert.Shelved = old.Alert.Shelved
	}
	after.ShelvedLate = after.Alert.Shelved && old.Announced()
	w.news.Note(old, after)
	if old == nil || old.Alert.Cleared != after.Alert.Cleared || len(old.Actions) < len(after.Actions) {
		hook.CloseLost(b, w.to, after, w.restored)
	}
	index.PutRow(b, before, after)
}

// finish completes the batch.
func (w *rowWriter) finish(b *archive.Batch) {
	index.SortLists(b)
	w.news.Queue(b, w.to)
}
