package hq

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/share"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	trendsEvery = 10 * time.Second
	// leftByTrends is twice the room below which the archive refuses samples.
	leftByTrends = 1 << 30
	// firstWithTrends is the first release whose farms have them.
	firstWithTrends = 4
)

// trends is this machine's copy of every farm's. They don't go through the archive's ledger: a farm has its own for a month,
// and each machine takes what the others have.
type trends struct {
	*store.Store
	importing chan struct{} // Full during an import.
	// isFilled says that it has once had all that the machines in reach could give it.
	isFilled atomic.Bool
}

func (h *HQ) openTrends() (err error) {
	h.trends.importing = make(chan struct{}, 1)
	if h.trends.Store, err = store.Open(store.Options{FS: h.opts.FS, Dir: store.DirIn(h.opts.Settings.Data), Log: h.log, LeaveFree: leftByTrends}); err != nil {
		return fmt.Errorf("open the trends: %w", err)
	}
	return nil
}

func (h *HQ) runTrends() {
	listener := h.opts.Net.Listen(share.Service)
	h.work.Go(func() { mtls.Serve(h.ctx, listener, func(conn net.Conn) { share.Serve(h.ctx, h.trends.Store, conn) }) })
	h.work.Go(func() { h.trends.Run(h.ctx, h.trendsKept) })
	h.work.Go(h.pullTrends)
}

// trendsKept is for ever while this machine may not know the policy.
func (h *HQ) trendsKept() trend.Period {
	if days := h.Policy().TrendDays(); days > 0 && h.Ready() == nil {
		return trend.Period(days) * trend.Day
	}
	return math.MaxInt32
}

func (h *HQ) fellows() (others []ledger.Member) {
	for _, m := range h.archive.Members() {
		if m.Name != h.opts.Settings.Name {
			others = append(others, m)
		}
	}
	return others
}

// withFellow calls f with a connection to another machine's trends.
func (h *HQ) withFellow(ctx context.Context, m ledger.Member, f func(share.Remote) error) error {
	dialing, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	conn, err := h.opts.Net.Dial(dialing, m.Addr, share.Service)
	if err != nil {
		return err
	}
	defer conn.Close()
	return f(share.Remote{Conn: conn})
}

func (h *HQ) pullTrends() {
	type source struct {
		machine uint64
		farm    int
	}
	pullers := map[source]*share.Puller{}
	for pause := time.Duration(0); chans.Sleep(h.ctx, pause); {
		config := h.Config()
		if pause = trendsEvery; config == nil {
			pause = time.Second
			continue
		}
		for _, m := range h.fellows() {
			// The next round tries again, and health tells of a machine that is away or a disk that fails.
			_ = h.withFellow(h.ctx, m, func(remote share.Remote) (err error) {
				for _, farm := range cmp.Or(config.Catalog, &catalog.Catalog{}).Farms {
					from := source{m.ID, farm.ID}
					if pullers[from] == nil {
						pullers[from] = &share.Puller{Store: h.trends.Store, Farm: farm.ID}
					}
					pullers[from].Peer = remote.Ask
					err = errors.Join(err, pullers[from].Pull(h.ctx, max(0, trend.PeriodOf(sample.Now())-h.trendsKept())))
				}
				return err
			})
		}
		h.trends.isFilled.Store(true)
	}
}

// tradeTrends runs for as long as the session does.
func (s *session) tradeTrends() {
	if s.hello.Release >= firstWithTrends {
		link := share.Link{Store: s.hq.trends.Store, Farm: s.farm, Conn: s.conn, Received: s.trends, Wrap: func(m []byte) any { return records.Down{Trends: m} }}
		link.Trade(s.ctx)
	}
}

func (s *session) passOnTrends(message []byte) {
	select {
	case s.trends <- message:
	default: // At most a question and an answer are on their way.
	}
}

func (h *HQ) trendsOf(farm int) trend.Source { return store.Source(h.ctx, h.trends.Read, farm) }

// ReadTrends implements model.Backend.
func (h *HQ) ReadTrends(ctx context.Context, q store.Query, visit func(*trend.Row) error) error {
	if !h.trends.isFilled.Load() && len(h.fellows()) > 0 {
		return serve.Unavailable("%s is still copying trends from the other headquarters machines", h.opts.Settings.Name)
	}
	return h.trends.Read(ctx, q, visit)
}

// ImportTrends implements model.Headquarters. No farm has these values, so it returns only once two machines do.
func (h *HQ) ImportTrends(ctx context.Context, farm int, values []trend.Value) (measured int, err error) {
	select {
	case h.trends.importing <- struct{}{}:
		defer func() { <-h.trends.importing }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	// An earlier part of the file may have gone to another machine, with other sensors of the same rows.
	var inReach []ledger.Member
	for _, m := range h.fellows() {
		if h.withFellow(ctx, m, func(remote share.Remote) error {
			return (&share.Puller{Store: h.trends.Store, Farm: farm, Peer: remote.Ask}).PullCells(ctx, trend.CellsOf(values))
		}) == nil {
			inReach = append(inReach, m)
		}
	}
	rows, measured, err := h.trends.WithImported(ctx, farm, values)
	if err != nil {
		return 0, err
	}
	chunks, isCopied := trend.Chunks(rows), len(h.fellows()) == 0
	for _, m := range inReach {
		isCopied = h.withFellow(ctx, m, func(remote share.Remote) error { return remote.Put(ctx, farm, chunks) }) == nil || isCopied
	}
	if !isCopied {
		return 0, serve.Unavailable("no second headquarters machine could store the trends")
	}
	return measured, h.trends.Put(ctx, farm, chunks)
}
