// Package trending makes a farm's trends out of its logs, and gives every edge all of them.
//
// It is off the path of samples and alerts: it reads the log afterwards, and nothing waits for it.
// Each edge answers for the entries in its own log. It keeps an account of them for each group and period (account.go),
// until its store has a row that is known to include them.
//
//  1. A lane's primary sums its entries while they are still in memory, and stores the rows when the period is over (live.go).
//  2. Every edge with an open account asks the primary for a row that covers it (settle.go). The standby's account has
//     the same digests as the primary's, unless something has gone wrong.
//  3. Otherwise the primary sums the minutes that differ again, from all the farm's logs (redo.go).
//
// So late input, a failover and an entry that went to the wrong edge are one case. A restart opens the accounts again from the log.
//
// The leader also judges the rules that are on trends (rules.go).
package trending

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/share"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	roundEvery = 2 * time.Second
	pullEvery  = 20 * time.Second
	// leaveFree is so little that the log first drops its oldest samples, and so much that it keeps those of snapshots.
	leaveFree = 128 << 20
)

// Options are what a Maker needs of its edge.
type Options struct {
	Self    string
	Farm    int
	FS      vfs.FS
	Dir     string
	Log     *slog.Logger
	Mesh    *mesh.Mesh
	Samples *log.Log
	Keeper  *keep.Keeper
	// Table returns the routing, or nil.
	Table func() *route.Table
	// Read calls f with the ledger's state.
	Read   func(f func(*state.State))
	Commit func(context.Context, state.Command) error
	// Leads reports whether this edge is the ledger's leader.
	Leads func() bool
	// Fetch is that of the source stages.
	Fetch func(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error)
}

// Maker is one edge's part in the farm's trends.
type Maker struct {
	Options
	Store *store.Store

	settle *mesh.Method[claim, []uint64]
	share  *mesh.Method[share.Ask, share.Answer]
	redoes chan struct{}
	// pulledAt is when the store last began to take all that the edges in reach had, and then did.
	pulledAt atomic.Int64
	verdicts verdicts

	mu      sync.Mutex
	pages   map[pageID]*page
	read    log.Stamp // Every entry up to it has been entered.
	made    map[rowID]proof
	redo    map[pageID]map[sample.KindID]minutes // What is to be summed again.
	redoing pageID
}

// New opens the store, and registers with the mesh.
func New(opts Options) (*Maker, error) {
	m := &Maker{Options: opts, redoes: make(chan struct{}, 1), pages: map[pageID]*page{}, made: map[rowID]proof{}, redo: map[pageID]map[sample.KindID]minutes{}}
	var err error
	if m.Store, err = store.Open(store.Options{FS: opts.FS, Dir: opts.Dir, Log: opts.Log, LeaveFree: leaveFree, Clash: m.noteClash}); err != nil {
		return nil, err
	}
	m.read = m.loadSettled()
	m.settle = mesh.NewMethod(m.Mesh, mesh.TrendSettle, m.answerClaim)
	m.share = mesh.NewMethod(m.Mesh, mesh.TrendShare, func(ctx context.Context, ask share.Ask) (share.Answer, error) {
		return share.Reply(ctx, m.Store, ask, share.NearbyBytes)
	})
	return m, nil
}

// Run works until ctx ends.
func (m *Maker) Run(ctx context.Context) {
	ctx = sched.As(ctx, sched.Upkeep)
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { m.Store.Run(ctx, func() trend.Period { return trend.FarmKeeps }) })
	work.Go(func() { m.runRedoing(ctx) })
	work.Go(func() { m.runSettling(ctx) })
	work.Go(func() { m.runPulling(ctx) })
	work.Go(func() { m.runRules(ctx) })
	for chans.Sleep(ctx, chans.UntilNext(roundEvery)) {
		if table := m.Table(); table != nil {
			sched.Do(ctx, func() { m.enterNew(ctx, table) })
			m.sumLive(ctx, table)
		}
	}
}

// HasCaughtUp reports whether the store has once had all that the edges in reach could give it.
func (m *Maker) HasCaughtUp() bool { return m.pulledAt.Load() != 0 }

func (m *Maker) runPulling(ctx context.Context) {
	pullers := map[string]*share.Puller{}
	for chans.Sleep(ctx, chans.UntilNext(pullEvery)) {
		table := m.Table()
		if table == nil {
			continue
		}
		began, hasAll := sample.Now(), true
		for _, edge := range table.Edges() {
			if edge == m.Self || !m.Mesh.Reachable(edge) && table.View.Edges[edge].Role == state.Down {
				continue
			}
			if pullers[edge] == nil {
				pullers[edge] = &share.Puller{Store: m.Store, Farm: m.Farm, Peer: func(ctx context.Context, ask share.Ask) (share.Answer, error) {
					return m.share.Call(ctx, edge, ask)
				}}
			}
			// The next round tries again, and health tells of an edge that is away or a disk that fails.
			hasAll = pullers[edge].Pull(ctx, trend.PeriodOf(began)-trend.FarmKeeps) == nil && hasAll
		}
		if hasAll {
			m.pulledAt.Store(int64(began))
		}
	}
}
