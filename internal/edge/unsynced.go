package edge

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// An edge applies what most have committed, before its own disk has that. If it returns alone from a power cut, its tasks find those
// alerts again, as provisional and with no snapshot id. So it shows neither an id nor a confirmation until its disk has their commit.

// syncPatience is how long the feed waits for a quick disk, so that a new alert is one event. It then shows the rest.
const syncPatience = 200 * time.Millisecond

// unsynced is the alerts of which the ledger has more than may be shown. The replica's mutex guards it.
type unsynced struct {
	// hurry is ledger.Group.SyncCommit. Nothing is held back while it is nil.
	hurry func() bool
	// through is the index up to which it has, and moved signals a change of that. They need no mutex.
	through atomic.Uint64
	moved   chan struct{}
	byID    map[records.AlertID]*unsyncedAlert
	order   []*unsyncedAlert
	isTimed bool // A timer is to call endTimer.
}

type unsyncedAlert struct {
	id    records.AlertID
	index uint64
	since time.Time
	// hidesID says that its snapshot id is held back too, and isDue that the feed waits no longer.
	hidesID, isDue bool
	// told is what the feed last had of it, if anything.
	told   *model.Alert
	latest model.Alert
}

// visible returns as much of an alert as may be shown. The caller holds r.mu.
func (r *replica) visible(alert model.Alert) model.Alert {
	if len(r.unsynced.byID) == 0 { // An id is a hash.
		return alert
	}
	u := r.unsynced.byID[alert.ID()]
	if u == nil {
		return alert
	}
	if u.hidesID {
		alert.Snapshot, alert.State, alert.Revision, alert.Saved = "", "", 0, 0
	}
	if alert.Stands() == records.Confirmed {
		alert.Standing, alert.StandingReason = records.Provisional, "This machine's disk is slow, and does not yet have its confirmation."
	}
	return alert
}

// holdBack takes an alert that is new or confirmed at some index. The caller holds r.mu.
func (r *replica) holdBack(id records.AlertID, index uint64, told *model.Alert, isNew bool) {
	all := &r.unsynced
	if all.hurry == nil || index <= all.through.Load() {
		return
	}
	if u := all.byID[id]; u != nil {
		u.index = index
		return
	}
	if all.byID == nil {
		all.byID = map[records.AlertID]*unsyncedAlert{}
	}
	u := &unsyncedAlert{id: id, index: index, since: time.Now(), hidesID: isNew, told: told}
	if all.byID[id], all.order = u, append(all.order, u); !all.isTimed {
		all.isTimed = true
		time.AfterFunc(syncPatience, r.endTimer)
	}
}

// publish tells the feed of as much of a change as may be shown. The caller holds r.mu.
func (r *replica) publish(before *model.Alert, after model.Alert) {
	var u *unsyncedAlert
	if len(r.unsynced.byID) > 0 {
		u = r.unsynced.byID[after.ID()]
	}
	if u == nil {
		r.feed.Publish(before, after)
	} else if u.latest = after; u.isDue {
		r.tell(u)
	}
}

func (r *replica) tell(u *unsyncedAlert) {
	alert := r.visible(u.latest)
	r.feed.Publish(u.told, alert)
	u.told = &alert
}

// endTimer tells of those that have waited for long enough, and waits on for the rest.
func (r *replica) endTimer() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsynced.isTimed = false
	for _, u := range r.unsynced.order {
		switch left := syncPatience - time.Since(u.since); {
		case u.isDue:
		case left > 0:
			r.unsynced.isTimed = true
			time.AfterFunc(left, r.endTimer)
			return
		default:
			u.isDue = true
			r.tell(u)
		}
	}
}

// showUnsynced is for a disk that is not worth waiting for.
func (r *replica) showUnsynced() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, u := range r.unsynced.order {
		if !u.isDue {
			u.isDue = true
			r.tell(u)
		}
	}
}

// noteSynced is ledger.Config.Synced. The disk must not wait while a storm is applied.
func (r *replica) noteSynced(commit uint64) {
	r.unsynced.through.Store(commit)
	chans.Signal(r.unsynced.moved)
}

func (r *replica) runReleases(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.unsynced.moved:
		}
		r.mu.RLock()
		isHolding := len(r.unsynced.order) > 0
		if r.mu.RUnlock(); isHolding {
			r.mu.Lock()
			r.release(r.unsynced.through.Load())
			r.mu.Unlock()
		}
	}
}

// release shows all of the alerts up to some index. The caller holds r.mu.
func (r *replica) release(through uint64) {
	all := &r.unsynced
	all.order = slices.DeleteFunc(all.order, func(u *unsyncedAlert) bool {
		if u.index > through {
			return false
		}
		delete(all.byID, u.id)
		r.feed.Publish(u.told, u.latest)
		return true
	})
	if len(all.order) == 0 {
		all.byID, all.order = nil, nil
	}
}

// syncWith takes the ledger's SyncCommit, once that is open.
func (r *replica) syncWith(hurry func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsynced.hurry = hurry
}
