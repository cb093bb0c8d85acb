package hq

import (
	"context"

	"github.com/windsnap/windsnap/internal/base/fair"
)

// OccupyJudges takes every turn that recomputing could have, as a storm's steps do for minutes.
func (h *HQ) OccupyJudges(ctx context.Context) (leave func(), err error) {
	return h.cpu.Enter(ctx, fair.Claim{Group: "judging", Units: h.cpu.Size()})
}
