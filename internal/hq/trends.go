package hq

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/share"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// leftByTrends is twice the room below which the archive refuses samples.
	leftByTrends = 1 << 30
)

// trends is this machine's copy of every farm's. They don't go through the archive's ledger: a farm has its own for a month,
// and each machine takes what the others have.
type trends struct {
	*store.Store
	importing chan struct{} // Full during an import.
	// isInTouch says that its last round took all that most machines had.
	isInTouch atomic.Bool
}

func (h *HQ) openTrends() (err error) {
	h.trends.importing = make(chan struct{}, 1)
	clash := func(sample.Group, trend.Period) {} // Only a farm can sum a period again.
	if h.trends.Store, err = store.Open(store.Options{FS: h.opts.FS, Dir: store.DirIn(h.opts.Settings.Data), Log: h.log, LeaveFree: leftByTrends, Clash: clash}); err != nil {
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

// tradeTrends runs for as long as the session does.
func (s *session) tradeTrends() {
	link := share.Link{Store: s.hq.trends.Store, Farm: s.farm, Conn: s.conn, Received: s.trends, Wrap: func(m []byte) any { return records.Down{Trends: m} }}
	link.Trade(s.ctx)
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
	if len(h.fellows()) > 0 && !h.hasTrends() {
		return serve.Unavailable("%s %s", h.opts.Settings.Name, copyingTrends)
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
	if err := model.Readmit(ctx); err != nil { // Trends don't pass through the archive.
		return 0, err
	}
	chunks := trend.Chunks(rows)
	var given []uint64
	for _, m := range inReach {
		if h.withFellow(ctx, m, func(remote share.Remote) error { return remote.Put(ctx, farm, chunks) }) == nil {
			given = append(given, m.ID)
		}
	}
	if len(given) == 0 && len(h.fellows()) > 0 {
		return 0, serve.Unavailable("no second headquarters machine could store the trends")
	}
	if err := h.trends.Put(ctx, farm, chunks); err != nil {
		return 0, err
	}
	return measured, h.noteImport(h.ctx, given) // The request's own context would have each farm's part audited.
}
