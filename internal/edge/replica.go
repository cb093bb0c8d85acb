package edge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/upgrade"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// format is the first byte of the ledger's entries and snapshots. It says which release's logic
// applies them. A release that changes that logic takes the next, and leaves the last one's to package upgrade.
const format = 3

func marshal(record any) []byte { return append([]byte{format}, records.Marshal(record)...) }

// unmarshal reports false for what another release wrote.
func unmarshal(data []byte, record any) (bool, error) {
	body, current := bytes.CutPrefix(data, []byte{format})
	if !current {
		return false, nil
	}
	return true, records.Unmarshal(body, record)
}

// entry is one command of the farm's ledger.
type entry struct {
	state.Command
	Records []model.Record `cbor:",omitempty"`
	// Incarnation replaces the random part of snapshot ids. Only release 0.4.0 and earlier wrote it.
	Incarnation string `cbor:",omitempty"`
	// Storm stands for the findings of Progress, if those are many.
	Storm *records.Storm[state.Finding] `cbor:",omitempty"`
}

// stored is a snapshot of the farm's ledger.
type stored struct {
	State   *state.State
	Records model.RecordSet
}

// replica is this edge's copy of the ledger's state, with the alerts that it shows
// while the ledger has not committed them. It is a ledger.Machine.
type replica struct {
	feed           *model.Feed
	config         atomic.Pointer[records.Config]
	current        atomic.Bool
	changed        func(state.Changes)
	pendingChanged chan struct{}
	log            *log.Log

	// turn lets one caller at a time change stored and old. They hold mu as well while they write.
	turn sync.Mutex

	mu sync.RWMutex
	stored
	pending     map[records.AlertID]*pending
	pendingNews state.News
	unsynced    unsynced
	hqClock     hqClock
	// ownSigns is those that this edge had pending before the ledger took them.
	ownSigns state.Signs
	// old is set while the ledger has had only entries of earlier releases. stored then just shows it.
	old *upgrade.Ledger
}

func newReplica(farmID int, samples *log.Log, changed func(state.Changes)) *replica {
	return &replica{
		feed: model.NewFeed(), log: samples, changed: changed, pendingChanged: make(chan struct{}, 1),
		stored: stored{State: state.New(farmID)}, pending: map[records.AlertID]*pending{}, pendingNews: state.NewNews(),
		unsynced: unsynced{moved: make(chan struct{}, 1)},
	}
}

// setCurrent notes whether the ledger has caught up. The alerts that it goes through on
// its way there are not news, so the feed's listeners have them restated instead.
func (r *replica) setCurrent(current bool) {
	if r.current.Load() == current {
		return
	}
	if current {
		r.showOld()
	}
	r.mu.Lock() // So that no restatement ends before the break.
	defer r.mu.Unlock()
	r.current.Store(current)
	if current {
		r.feed.Break()
	}
}

// Apply implements ledger.Machine.
func (r *replica) Apply(index uint64, data []byte) {
	r.turn.Lock()
	defer r.turn.Unlock()
	var e entry
	isNew, err := unmarshal(data, &e)
	if !isNew {
		err = r.applyOld(index, data)
	} else if err == nil && e.Storm != nil {
		e.Progress.Findings, err = records.Spread(e.Storm)
	}
	if err != nil {
		// Going on without it would give snapshot ids again, and repeat alerts.
		panic(fmt.Errorf("this release can't read entry %d of the farm's ledger, so run the one that wrote it: %w", index, err))
	}
	if !isNew {
		return
	}
	r.leaveOld(e.Now)
	r.mu.Lock()
	r.State.Incarnation = cmp.Or(e.Incarnation, r.State.Incarnation)
	changes := r.apply(index, &e.Command)
	if isLive := r.unsynced.hurry != nil; isLive && e.Relay != nil {
		r.hqClock.take(e.Relay.At)
	}
	r.Records.Apply(e.Records)
	r.config.Store(r.State.Config)
	for _, change := range changes.Alerts {
		if !change.Unseen {
			r.announce(index, change)
		}
	}
	hurry, isHeld := r.unsynced.hurry, len(changes.Alerts) > 0 && len(r.unsynced.order) > 0
	r.mu.Unlock()
	if isHeld && !hurry() {
		r.showUnsynced()
	}
	changes.Cuts = changes.Cuts || len(e.Shelves) > 0 // The uplink sends those on.
	r.changed(changes)
}

// announce publishes a change of the ledger's, and drops the notice that it has caught up with.
func (r *replica) announce(index uint64, change state.AlertChange) {
	var p *pending
	if len(r.pending) > 0 { // An id is a hash.
		p = r.pending[change.After.ID()]
	}
	var before *model.Alert
	if change.Before != nil || p != nil {
		before = new(shown(change.Before, p))
	}
	if p != nil && change.After.Has(&p.notice) && change.After.HasCourseOf(&p.notice) {
		delete(r.pending, change.After.ID())
	}
	if p != nil {
		r.notePending(change.After.ID())
	}
	if !r.current.Load() && p == nil { // A notice has been published, and must not be the last word.
		return
	}
	isConfirmed := change.Before != nil && change.Before.Stands() == records.Provisional && change.After.Stands() == records.Confirmed
	if (change.Before == nil || isConfirmed) && change.After.ByHand == nil && (p == nil || p.notice.Committed == nil) {
		r.holdBack(change.After.ID(), index, before, change.Before == nil)
	}
	r.publish(before, shown(change.After, p))
}

// Snapshot implements ledger.Machine.
func (r *replica) Snapshot() func() []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.old != nil {
		data := records.Marshal(r.old)
		return func() []byte { return data }
	}
	frozen, set := r.State.Freeze(), slices.Clone(r.Records)
	return func() []byte { return marshal(stored{frozen(), set}) }
}

// Restore implements ledger.Machine.
func (r *replica) Restore(data []byte) error {
	r.turn.Lock()
	defer r.turn.Unlock()
	var next stored
	var old *upgrade.Ledger
	isNew, err := unmarshal(data, &next)
	if !isNew {
		old, err = upgrade.RestoreLedger(data)
	}
	if err != nil {
		return err
	}
	if old != nil {
		next = converted(old, sample.Forever)
	}
	r.replace(next, old)
	return nil
}

// replace puts another state in place of the whole.
func (r *replica) replace(next stored, old *upgrade.Ledger) {
	r.mu.Lock()
	if len(r.State.Order) == 0 || next.State.LastSnapshot < r.State.LastSnapshot {
		r.current.Store(false) // It starts again from nothing, or from further back.
		r.release(math.MaxUint64)
	}
	r.ownSigns = r.ownSignsIn(next.State)
	for _, id := range next.State.Order {
		if after := next.State.Alerts[id]; !after.Trial {
			r.announce(next.State.Index, state.AlertChange{Before: r.State.Alerts[id], After: after})
		}
	}
	r.stored, r.old = next, old
	r.config.Store(r.State.Config)
	r.mu.Unlock()
	r.changed(state.Changes{Routing: true, Cuts: true, Late: true, Sealing: true})
}

// Read calls f with the ledger's state, which f must not keep or change.
func (e *Edge) Read(f func(*state.State)) {
	e.replica.mu.RLock()
	defer e.replica.mu.RUnlock()
	f(e.replica.State)
}

// Commit returns once the ledger has applied a command here. It soon gives up while there
// is no leader, since its callers then have work of their own. The command may be applied all the same.
func (e *Edge) Commit(ctx context.Context, c state.Command) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for chans.Sleep(ctx, 2*mesh.Beat) && e.verdict().Lead < presence.Unled {
		}
		cancel()
	}()
	c.Woken, c.Notices = e.verdict().Woken, e.asProposed(c.Notices)
	return e.ledger.Commit(ctx, entryOf(c))
}

func (e *Edge) asProposed(notices []state.Notice) []state.Notice {
	if len(notices) > 0 {
		e.Read(func(farm *state.State) { notices = farm.AsProposed(notices) })
	}
	return notices
}

// encode dates an entry, and returns its bytes.
func (e entry) encode() []byte {
	e.Now, e.Logic = sample.Now(), state.Logic6
	e.NotesRegained, e.Follows, e.FansOut = e.Config != nil, e.View != nil, e.View != nil
	e.DatesReversals = e.Trends != nil || e.Progress != nil && len(e.Progress.Findings) > 0
	if e.Progress != nil && len(e.Progress.Findings) > records.StormAbove {
		e.Storm, e.Progress = records.Gather(e.Progress.Findings), new(*e.Progress)
		e.Progress.Findings = nil
	}
	return marshal(e)
}
