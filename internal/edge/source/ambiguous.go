package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// declareAmbiguous tells the ledger of the copies whose times were a choice. That goes before they are logged, since no later look would find them new.
func (l *look) declareAmbiguous(ctx context.Context, copies []log.Entry) bool {
	chosen := state.Ambiguous{Turbine: l.turbine}
	for i := range copies {
		if e := &copies[i]; e.Timing == records.Unverified {
			chosen.Kinds, chosen.Span = chosen.Kinds.Or(e.Kinds), chosen.Span.Hull(e.Span)
		}
	}
	return chosen.Span.Empty() || l.Ledger.Commit(ctx, state.Command{Ambiguous: &chosen}) == nil
}
