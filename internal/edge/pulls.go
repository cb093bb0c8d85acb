package edge

import (
	"context"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f uplinkFarm) PullOn(ctx context.Context, g sample.Group, span sample.Span, through sample.Time, edition uint64) (records.Piece, records.Mark, error) {
	return f.sources.PullOn(ctx, g, span, through, edition)
}
