package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// WithOldVoids takes the logs' answer to a query, and adds series.OldVoids for its report-on-change kinds.
func (h *host) WithOldVoids(ctx context.Context, had []log.Entry, query log.Query, onChange ...sample.KindID) []log.Entry {
	var hasHadOffsets bool
	h.Ledger.Read(func(farm *state.State) { hasHadOffsets = len(farm.Clocks[query.Turbine]) > 0 })
	for i := 0; hasHadOffsets && i < len(onChange); i++ {
		had = append(had, series.OldVoids(had, onChange[i], query.Span.From, func(span sample.Span) []log.Entry {
			own := query
			own.Kinds, own.Span = sample.KindsOf(onChange[i]), span
			return h.Keeper.Gather(ctx, own).Entries
		})...)
	}
	return had
}
