package hq

import (
	"context"

	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// OccupyJudges takes every turn that recomputing could have, as a storm's steps do for minutes.
func (h *HQ) OccupyJudges(ctx context.Context) (leave func(), err error) {
	return h.cpu.Enter(ctx, fair.Claim{Group: "judging", Units: h.cpu.Size()})
}

// HoldAsRelease010 stores a hold as a machine of 0.1.0 does: for a whole snapshot, in a table of its own.
func (h *HQ) HoldAsRelease010(ctx context.Context, snapshot string) error {
	var b archive.Batch
	index.Set(&b, index.Reviews.Named(snapshot), model.Review{Hold: true})
	return h.write(ctx, &b)
}

// AddAsRelease030 stores a rule with its stand-ins.
func (h *HQ) AddAsRelease030(ctx context.Context, rule *records.Rule) error {
	var b archive.Batch
	index.PutEdit(&b, h.Config(), model.Edit{Rules: []model.RuleChange{{Rule: *rule, What: model.RuleAdded}}}, h.Config().Version+1)
	return h.write(ctx, &b)
}

// UnlistRevised leaves a row as the releases before 0.3.0 did, which had no list of revised ones.
func (h *HQ) UnlistRevised(ctx context.Context, id records.AlertID) error {
	row := must.Get(index.GetRow(h.archive, id))
	once := *row.Value
	once.Revisions = []index.Revision{once.Latest()}
	var b archive.Batch
	index.PutRow(&b, row, &once)
	return h.write(ctx, &archive.Batch{Delete: b.Delete})
}
