package limited

import (
	"context"

	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

type headquarters struct {
	*backend
	hq model.Headquarters
}

var _ model.Headquarters = headquarters{}

func (h headquarters) Current(ctx context.Context) error { return h.hq.Current(ctx) }
func (h headquarters) LastRuleID() int                   { return h.hq.LastRuleID() }

func (h headquarters) HealthOf(farm int) records.Health {
	if !h.farms.Has(farm) {
		return records.Health{}
	}
	return h.hq.HealthOf(farm)
}

func (headquarters) Edit(context.Context, model.Edit) error           { return errOtherFarms }
func (headquarters) SetPolicy(context.Context, model.Policy) error    { return errOtherFarms }
func (headquarters) TestWebhook(context.Context, model.Webhook) error { return errOtherFarms }

func (headquarters) MayReplace(context.Context, int, string, *access.State, bool) error {
	return errOtherFarms
}

func (h headquarters) Policy() model.Policy {
	whole := h.hq.Policy()
	return model.Policy{Version: whole.Version, RetentionDays: whole.RetentionDays, TrendsKept: whole.TrendsKept, BudgetMB: whole.BudgetMB}
}

func (h headquarters) RuleHistory(ctx context.Context, id int) ([]model.RuleChange, error) {
	all, err := h.hq.RuleHistory(ctx, id)
	return only(all, func(change model.RuleChange) bool {
		cat, err := h.whole.Catalog(change.Rule.Catalog)
		return err == nil && h.isWatchedBy(&change.Rule, cat)
	}), err
}

func (h headquarters) findAlerts(ctx context.Context, ids ...records.AlertID) error {
	for _, id := range ids {
		if _, err := h.Alert(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func (h headquarters) Picture(ctx context.Context, id records.AlertID, revision int) (*assemble.Picture, error) {
	if err := h.findAlerts(ctx, id); err != nil {
		return nil, err
	}
	return h.farms.picture(h.hq.Picture(ctx, id, revision))
}

func (h headquarters) Revisions(ctx context.Context, id records.AlertID) ([]assemble.Revision, error) {
	if err := h.findAlerts(ctx, id); err != nil {
		return nil, err
	}
	return h.hq.Revisions(ctx, id)
}

func (h headquarters) Review(ctx context.Context, ids []records.AlertID, change func(model.Review) (model.Review, error)) error {
	if err := h.findAlerts(ctx, ids...); err != nil {
		return err
	}
	return h.hq.Review(ctx, ids, change)
}
