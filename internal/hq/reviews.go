package hq

import (
	"context"
	"iter"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/hook"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Review implements model.Headquarters.
func (h *HQ) Review(ctx context.Context, ids []records.AlertID, change func(model.Review) (model.Review, error)) error {
	if err := h.needUpgrade(ctx, "a verdict, note or hold"); err != nil {
		return err
	}
	var addsHold bool
	noting := func(old model.Review) (model.Review, error) {
		review, err := change(old)
		addsHold = addsHold || review.Hold && !old.Hold
		return review, err
	}
	err := updateAll(ctx, h, ids, func(b *archive.Batch, some iter.Seq2[int, records.AlertID]) error {
		var judged []*index.Row
		for _, id := range some {
			row, err := h.reviewRow(b, id, noting)
			if err != nil {
				return err
			} else if row != nil {
				judged = append(judged, row)
			}
		}
		hook.QueueReviewed(b, h.audience(), judged)
		return nil
	})
	if err != nil || !addsHold || h.Policy().RetentionDays == 0 || len(h.archive.Members()) > 1 {
		return err
	}
	return h.leaveTrace(ctx)
}

// leaveTrace gives the farms a new seal, by which a lone machine learns that an earlier disk image lacks something.
func (h *HQ) leaveTrace(ctx context.Context) error {
	return h.changeLineage(ctx, func(b *archive.Batch, _ *restore.Lineage, config *records.Config) error {
		sealed, err := restore.Seal(h.archive, b, config.Access)
		index.PutEdit(b, config, model.Edit{Access: sealed}, config.Version+1)
		return err
	})
}

// reviewRow returns the new row if its verdict has changed.
func (h *HQ) reviewRow(b *archive.Batch, id records.AlertID, change func(model.Review) (model.Review, error)) (*index.Row, error) {
	row, err := index.GetRow(h.archive, id)
	if err != nil {
		return nil, err
	}
	if row.Value == nil {
		return nil, noAlert(id)
	}
	old := h.reviewed(row.Value.View()).Review
	review, err := change(old)
	if err != nil || review == old {
		return nil, err
	}
	after := *row.Value
	after.Review = &review
	if index.PutRow(b, row, &after); review.Verdict == old.Verdict {
		return nil, nil
	}
	return &after, nil
}

func (h *HQ) reviewed(a model.Alert) model.Alert { return h.known().Reviewed(a) }

func (h *HQ) readSnapshotReviews(v *view) error {
	reviews, err := index.All[model.Review](h.archive, index.Reviews.Range())
	v.snapshotReviews = map[string]model.Review{}
	for _, review := range reviews {
		v.snapshotReviews[string(review.Key[1:])] = *review.Value
	}
	return err
}
