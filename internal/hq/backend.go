package hq

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

var _ interface {
	model.Backend
	model.Headquarters
	model.Gauges
} = (*HQ)(nil)

// Feed returns the feed of every change to an alert, whichever machine made it.
func (h *HQ) Feed() *model.Feed { return h.feed }

func (h *HQ) row(id records.AlertID) (*index.Row, error) {
	row, err := index.GetRow(h.archive, id)
	if err == nil && row.Value == nil {
		err = h.deleted(id)
	}
	return row.Value, err
}

func noAlert(id records.AlertID) error {
	return fmt.Errorf("%w: headquarters has no alert %s", model.ErrNotFound, id)
}

// deleted is noAlert, with the review if retention has left one.
func (h *HQ) deleted(id records.AlertID) error {
	record, err := index.Get[model.Review](h.archive, index.Remains.Key(uint64(id)))
	if review := record.Value; review != nil {
		return fmt.Errorf("%w. The review of alert %s, by %s at %s, has the verdict %q and the note %q",
			model.ErrDeleted, id, review.By, clock(review.At), review.Verdict, review.Note)
	}
	return cmp.Or(err, noAlert(id))
}

// Alert returns one alert.
func (h *HQ) Alert(_ context.Context, id records.AlertID) (model.Alert, error) {
	row, err := h.row(id)
	if err != nil {
		return model.Alert{}, err
	}
	return h.reviewed(row.View()), nil
}

// Alerts searches the alerts.
func (h *HQ) Alerts(ctx context.Context, q model.Query) ([]model.Alert, error) {
	return h.known().Search(ctx, h.archive, q)
}

// Act records people's handling of a farm's alerts. It shows here at once, and goes to
// the farm until the farm's own records show it.
func (h *HQ) Act(ctx context.Context, farm int, actions []records.Action) error {
	byAlert := map[records.AlertID][]records.Action{}
	for _, action := range actions {
		byAlert[action.Alert] = append(byAlert[action.Alert], action)
	}
	return updateAll(ctx, h, slices.Sorted(maps.Keys(byAlert)), func(b *archive.Batch, ids iter.Seq2[int, records.AlertID]) error {
		rows := h.newRowWriter()
		for _, id := range ids {
			before, err := index.GetRow(h.archive, id)
			if err != nil {
				return err
			}
			if before.Value == nil || before.Value.Alert.Farm != farm {
				continue
			}
			after := *before.Value
			for _, action := range byAlert[id] {
				if a := after.View(); !a.Shows(action) {
					after.Actions = append(slices.Clip(after.Actions), action)
				}
			}
			if len(after.Actions) > len(before.Value.Actions) {
				rows.put(b, before, &after)
			}
		}
		rows.finish(b)
		return nil
	})
}

// Picture returns a revision of an alert's snapshot. Zero is the latest or, if there
// is none yet, what has arrived so far.
func (h *HQ) Picture(ctx context.Context, id records.AlertID, revision int) (*assemble.Picture, error) {
	row, err := h.row(id)
	if err != nil {
		return nil, err
	}
	if revision == 0 {
		revision = len(row.Revisions)
	}
	if revision < 0 || revision > len(row.Revisions) {
		return nil, fmt.Errorf("%w: alert %s has no revision %d", model.ErrNotFound, id, revision)
	}
	var saved index.Revision
	if revision > 0 {
		saved = row.Revisions[revision-1]
	}
	scope, err := h.scope(row.AlertAt(saved))
	switch {
	case err != nil:
		return nil, err
	case revision == 0:
		return h.Survey(ctx, scope)
	case saved.IsVoid():
		return nil, fmt.Errorf("%w: revision %d of alert %s was saved while headquarters lacked its rule, and has no streams", model.ErrNotFound, revision, id)
	case saved.Pending:
		return assemble.Unrecorded(scope)
	}
	found, err := saved.Findings(h.archive, len(scope.Parts))
	if err != nil {
		return nil, err
	}
	return assemble.Open(scope, index.Source(ctx, h.archive), found), nil
}

// Survey returns what has arrived of a scope.
func (h *HQ) Survey(ctx context.Context, scope *assemble.Scope) (*assemble.Picture, error) {
	return assemble.Assemble(scope, index.Source(ctx, h.archive), h.explain)
}

// Revisions lists an alert's saved records, oldest first.
func (h *HQ) Revisions(_ context.Context, id records.AlertID) ([]assemble.Revision, error) {
	row, err := h.row(id)
	if err != nil {
		return nil, err
	}
	out := make([]assemble.Revision, len(row.Revisions))
	for i, r := range row.Revisions {
		out[i] = assemble.Revision{Number: i + 1, State: r.State, Saved: r.Saved}
	}
	return out, nil
}

// Write implements model.Records.
func (h *HQ) Write(ctx context.Context, records ...model.Record) error {
	b := archive.Batch{Vital: true} // The end of somebody's access can't wait for room.
	for _, r := range records {
		key := index.Web.Named(r.Key)
		if r.New {
			b.If = append(b.If, archive.Condition{Key: key, Absent: true})
		}
		if len(r.Value) == 0 {
			b.Delete = append(b.Delete, key)
		} else {
			b.Set = append(b.Set, archive.Pair{Key: key, Value: r.Value})
		}
	}
	if err := h.write(ctx, &b); !errors.Is(err, archive.ErrConflict) {
		return err
	}
	return nil
}

// Scan implements model.Records.
func (h *HQ) Scan(from, to string, limit int) ([]model.Record, error) {
	if from >= to || limit <= 0 {
		return nil, nil
	}
	var out []model.Record
	err := h.archive.Scan(archive.Range{From: index.Web.Named(from), To: index.Web.Named(to)}, func(key, value []byte) bool {
		out = append(out, model.Record{Key: string(key[1:]), Value: slices.Clone(value)})
		return len(out) < limit
	})
	return out, err
}
