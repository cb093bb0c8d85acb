package edge

import (
	"context"
	"fmt"

	"github.com/windsnap/windsnap/internal/edge/trending"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/share"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func (e *Edge) openTrends() (err error) {
	set, fs := e.opts.Settings, e.opts.FS
	e.trends, err = trending.New(trending.Options{
		Self: e.name, Farm: set.Farm, FS: fs, Dir: store.DirIn(set.Data), Log: e.opts.Log,
		Mesh: e.mesh, Samples: e.log, Keeper: e.keeper, Table: e.table.Load, Read: e.Read, Fetch: e.sources.Fetch,
		Commit: e.Commit, Leads: func() bool { return e.verdict().Leader == e.name },
	})
	if err != nil {
		return fmt.Errorf("open the trends: %w", err)
	}
	return nil
}

func (e *Edge) tradeTrends(ctx context.Context, conn satlink.Conn, received <-chan []byte) {
	link := share.Link{Store: e.trends.Store, Farm: e.opts.Settings.Farm, Conn: conn, Received: received, Wrap: func(m []byte) any { return records.Up{Trends: m} }}
	link.Trade(ctx)
}

func (b backend) ReadTrends(ctx context.Context, q store.Query, visit func(*trend.Row) error) error {
	if !b.trends.HasCaughtUp() {
		return serve.Unavailable("%s is still copying trends from the other edge machines", b.name)
	}
	return b.trends.Store.Read(ctx, q, visit)
}
