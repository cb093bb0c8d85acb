package edge

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

// format is that of the ledger's entries and snapshots.
const format = 2

// entry is one command of the farm's ledger.
type entry struct {
	Format int
	state.Command
	Records []web.Record `cbor:",omitempty"`
}

// stored is a snapshot of the farm's ledger.
type stored struct {
	Format  int
	State   *state.State
	Records web.RecordSet
}

// replica is this edge's copy of the ledger's state, with the alerts that it shows
// while the ledger has not committed them. It is a ledger.Machine.
type replica struct {
	feed           *web.Feed
	config         atomic.Pointer[records.Config]
	current        atomic.Bool
	changed        func(state.Changes)
	pendingChanged chan struct{}

	mu sync.RWMutex
	stored
	pending map[records.AlertID]*pending
}

func newReplica(farmID int, changed func(state.Changes)) *replica {
	return &replica{
		feed: web.NewFeed(), changed: changed, pendingChanged: make(chan struct{}, 1),
		stored: stored{Format: format, State: state.New(farmID)}, pending: map[records.AlertID]*pending{},
	}
}

// setCurrent notes whether the ledger has caught up. The alerts that it goes through on
// its way there are not news, so the feed's listeners have them restated instead.
func (r *replica) setCurrent(current bool) {
	if r.current.Swap(current) != current && current {
		r.feed.Break()
	}
}

// Apply implements ledger.Machine.
func (r *replica) Apply(index uint64, data []byte) {
	var e entry
	if err := records.Unmarshal(data, &e); err != nil {
		// Going on without it would give snapshot ids again, and repeat alerts.
		panic(fmt.Errorf("this release can't read entry %d of the farm's ledger, so run the one that wrote it: %w", index, err))
	}
	r.mu.Lock()
	changes := r.State.Apply(index, &e.Command)
	r.Records.Apply(e.Records)
	r.config.Store(r.State.Config)
	for _, change := range changes.Alerts {
		r.announce(change)
	}
	r.mu.Unlock()
	changes.Cuts = changes.Cuts || len(e.Shelves) > 0 // The uplink sends those on.
	r.changed(changes)
}

func shown(a *state.Alert) web.Alert {
	return web.Alert{Alert: a.Alert, State: a.State, Revision: a.Revision, Saved: a.Saved}
}

func (r *replica) announce(change state.AlertChange) {
	var before *web.Alert
	if change.Before != nil {
		before = new(shown(change.Before))
	} else if len(r.pending) > 0 {
		id := change.After.ID()
		if pending, ok := r.pending[id]; ok {
			before = &pending.Alert
			delete(r.pending, id)
			chans.Signal(r.pendingChanged)
		}
	}
	if r.current.Load() {
		r.feed.Publish(before, shown(change.After))
	}
}

// Snapshot implements ledger.Machine.
func (r *replica) Snapshot() []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return records.Marshal(r.stored)
}

// Restore implements ledger.Machine.
func (r *replica) Restore(data []byte) error {
	var next stored
	if err := records.Unmarshal(data, &next); err != nil {
		return err
	}
	r.mu.Lock()
	if len(r.State.Order) == 0 || next.State.LastSnapshot < r.State.LastSnapshot {
		r.current.Store(false) // It starts again from nothing, or from further back.
	}
	for _, id := range next.State.Order {
		if after := next.State.Alerts[id]; !after.Trial {
			r.announce(state.AlertChange{Before: r.State.Alerts[id], After: after})
		}
	}
	r.stored = next
	r.config.Store(r.State.Config)
	r.mu.Unlock()
	r.changed(state.Changes{Routing: true, Cuts: true, Late: true, Sealing: true})
	return nil
}

// Read calls f with the ledger's state, which f must not keep or change.
func (e *Edge) Read(f func(*state.State)) {
	e.replica.mu.RLock()
	defer e.replica.mu.RUnlock()
	f(e.replica.State)
}

// Commit returns once the ledger has applied a command here.
func (e *Edge) Commit(ctx context.Context, c state.Command) error {
	return e.ledger.Commit(ctx, entryOf(c))
}

// encode dates an entry, and returns its bytes.
func (e entry) encode() []byte {
	e.Format, e.Now = format, sample.Now()
	return records.Marshal(e)
}
