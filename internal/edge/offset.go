package edge

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// resentWithin is how long after its arrival a sample is likely to be sent again, and must then get the same time.
const resentWithin = 15 * sample.Second

// SetClock commits an admin's offset. It begins where the turbine's source times have got to, which may be further behind than the admin says.
func (b backend) SetClock(ctx context.Context, clock records.Clock) error {
	if table := b.table.Load(); table != nil && clock.Offset > 0 {
		var kinds sample.Kinds
		for _, lane := range table.Lanes[clock.Turbine] {
			kinds = kinds.Or(lane.Kinds)
		}
		lately := sample.Span{From: clock.At - resentWithin, To: sample.Forever}
		had := b.keeper.Gather(ctx, log.Query{Turbine: clock.Turbine, Kinds: kinds, Span: lately, Arrived: true})
		clock.From = min(clock.From, series.SourceReached(had.Entries, lately)+1)
	}
	return b.commit(ctx, entry{Command: state.Command{Clock: &clock}})
}
