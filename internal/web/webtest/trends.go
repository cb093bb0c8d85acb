package webtest

import (
	"context"
	"log/slog"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

func newTrends() *store.Store {
	return must.Get(store.Open(store.Options{FS: memdisk.New(), Dir: "/trends", Log: slog.Default()}))
}

// ReadTrends implements model.Backend.
func (b *Backend) ReadTrends(ctx context.Context, q store.Query, visit func(*trend.Row) error) error {
	return b.Trends.Read(ctx, q, visit)
}

// ImportTrends implements model.Headquarters.
func (b *Backend) ImportTrends(ctx context.Context, farm int, values []trend.Value) (int, error) {
	rows, measured, err := b.Trends.WithImported(ctx, farm, values)
	if err != nil {
		return 0, err
	}
	return measured, b.Trends.Put(ctx, farm, trend.Chunks(rows))
}
