package limited

import (
	"context"

	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

func (b *backend) ReadTrends(ctx context.Context, q store.Query, visit func(*trend.Row) error) error {
	if err := b.find(q.Farm); err != nil {
		return err
	}
	return b.whole.ReadTrends(ctx, q, visit)
}

func (headquarters) ImportTrends(context.Context, int, []trend.Value) (int, error) {
	return 0, errOtherFarms
}
