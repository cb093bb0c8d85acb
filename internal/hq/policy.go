package hq

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/hook"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Policy returns headquarters' own settings.
func (h *HQ) Policy() model.Policy {
	if v := h.view(); v != nil {
		return v.policy
	}
	return model.Policy{}
}

// SetPolicy replaces the policy that has the version before p's.
func (h *HQ) SetPolicy(ctx context.Context, p model.Policy) error {
	if err := h.needUpgrade(ctx, "parts of a webhook, or the holds that retention must respect"); err != nil {
		return err
	}
	if v := h.view(); v != nil && slices.ContainsFunc(p.Webhooks, func(w model.Webhook) bool { return w.NeedsRelease6() }) {
		if err := h.needRelease6(ctx, v, "to change a webhook, or give one a name, headers, a broker or alert_reviewed,", nil); err != nil {
			return err
		}
	}
	return h.update(ctx, func(b *archive.Batch) error {
		config, err := index.ReadConfig(h.archive)
		if err != nil {
			return err
		}
		b.Vital = true // Retention is how people make room.
		return h.changePolicy(b, func(have *model.Policy) error {
			if p.Version != have.Version+1 {
				return model.ErrConflict
			}
			old := *have
			*have = hook.Dated(old, p)
			return errors.Join(hook.HandOver(h.archive, b, old, *have), restore.Deposit(h.archive, b, config, &old, have))
		})
	})
}

// changePolicy adds to a batch what change makes of its own copy of the policy, if that differs.
func (h *HQ) changePolicy(b *archive.Batch, change func(*model.Policy) error) error {
	old, err := index.Get[model.Policy](h.archive, index.Policy.Key())
	if err != nil {
		return err
	}
	var next model.Policy
	have := cmp.Or(old.Value, &model.Policy{})
	before := records.Marshal(have)
	if err := records.Unmarshal(before, &next); err != nil {
		return err
	}
	if err := change(&next); err != nil || bytes.Equal(before, records.Marshal(next)) {
		return err
	}
	next.Version, b.If = have.Version+1, append(b.If, old.Unchanged())
	index.Set(b, old.Key, next)
	hook.Forget(b, *have, next)
	return nil
}

// tellMissed tells webhooks that a farm has given back of the active alerts, and of all that came in some span. Alerts don't wait for that comparison.
func (h *HQ) tellMissed(had, to hook.Audience, came sample.Span) error {
	chans.Sleep(h.ctx, stewardEvery) // Batches that were made without those webhooks are stored meanwhile.
	return h.update(h.ctx, func(b *archive.Batch) error {
		if err := h.archive.Barrier(h.ctx); err != nil {
			return err
		}
		alerts, err := index.Search(h.ctx, h.archive, model.Query{Limit: farmRemembers})
		var missed []*index.Row
		for i := range alerts {
			row, err := index.GetRow(h.archive, alerts[i].ID())
			if err != nil {
				return err
			}
			if r := row.Value; r != nil && r.Received <= came.To && (alerts[i].Cleared == 0 || came.Has(r.Received)) {
				missed = append(missed, r)
				hook.CloseLost(b, to, r, h.restoredAt())
			}
		}
		hook.QueueMissed(b, had, to, missed)
		farms, farmsErr := index.All[index.Farm](h.archive, index.Farms.Range())
		for _, farm := range farms {
			hook.CloseLostLink(b, to, int(index.Number(farm.Key)))
		}
		return errors.Join(err, farmsErr)
	})
}
