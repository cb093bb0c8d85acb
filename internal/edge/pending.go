package edge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// pending is an alert, or the end of one, that is shown here and that the ledger has not committed. It never changes.
type pending struct {
	notice state.Notice
	since  time.Time
}

// shown returns an alert as people see it. Either the ledger's record or the notice may be nil.
func shown(committed *state.Alert, p *pending) (alert model.Alert) {
	if committed != nil {
		alert = model.Alert{Alert: committed.Alert, State: committed.State, Revision: committed.Revision, Saved: committed.Saved, Course: committed.Course}
	} else {
		alert.Alert = *cmp.Or(p.notice.Committed, &p.notice.Alert)
	}
	if p != nil && p.notice.Finding.Ended != 0 && alert.Cleared == 0 {
		alert.Cleared, alert.Unchecked = p.notice.Finding.Ended, false
		alert.Backlogged = alert.Snapshot == "" && alert.Cleared < alert.Raised // As the ledger will have it.
	}
	return alert
}

// afterBacklog returns those of a storm's notices that the ledger lacks once it has applied what is committed.
// If it is only busy with that storm, notices would have every edge save and show each alert twice, and be later still.
func (r *replica) afterBacklog(list []state.Notice, applying func() bool) []state.Notice {
	if len(list) <= stormAbove {
		return list
	}
	for began := time.Now(); applying() && time.Since(began) < backlogPatience; {
		time.Sleep(5 * time.Millisecond)
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.DeleteFunc(list, func(notice state.Notice) bool { return r.State.Has(&notice) })
}

// showPending announces the alerts and ends that are new here.
func (r *replica) showPending(list []state.Notice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, notice := range list {
		id := notice.Alert.ID()
		committed, old := r.State.Alerts[id], r.pending[id]
		addsNothing := old != nil && (old.notice.Finding.Ended != 0 || notice.Finding.Ended == 0)
		isLater := old != nil && notice.Course != nil && (old.notice.Course == nil || old.notice.Course.Rev < notice.Course.Rev)
		if addsNothing && !isLater || r.State.Has(&notice) {
			continue
		}
		var before *model.Alert
		if committed != nil || old != nil {
			before = new(shown(committed, old))
		}
		next := &pending{notice: notice, since: time.Now()}
		if old != nil {
			next = new(*old)
			next.notice.Finding.Ended = cmp.Or(old.notice.Finding.Ended, notice.Finding.Ended)
		}
		if isLater {
			next.notice.Course = notice.Course
		}
		r.pending[id] = next
		r.publish(before, shown(committed, next))
		r.notePending(id)
	}
}

// notePending says that a pending alert has come, changed or gone. The caller holds r.mu.
func (r *replica) notePending(id records.AlertID) {
	r.pendingNews.Add(id)
	chans.Signal(r.pendingChanged)
}

// pendingSince returns those of which that was said after a cursor, or else all that are pending. The caller holds r.mu.
func (r *replica) pendingSince(cursor *state.NewsCursor) (ids []records.AlertID, isAll bool) {
	if ids, isKnown := r.pendingNews.Since(cursor); isKnown {
		return ids, false
	}
	return slices.Collect(maps.Keys(r.pending)), true
}

// noticesSince returns the notices that have come or changed after a cursor. If any may have gone, it returns all.
func (r *replica) noticesSince(cursor *state.NewsCursor) (list []state.Notice, isAll bool) {
	r.mu.RLock()
	ids, isAll := r.pendingSince(cursor)
	some := make([]*pending, len(ids))
	for i, id := range ids {
		some[i] = r.pending[id]
	}
	if slices.Contains(some, nil) {
		some, isAll = slices.Collect(maps.Values(r.pending)), true
	}
	r.mu.RUnlock()
	list = slices.Grow(list, len(some))
	for _, p := range some {
		list = append(list, p.notice)
	}
	return list, isAll
}

func (r *replica) hasNoticeOlderThan(age time.Duration) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, p := range r.pending {
		if time.Since(p.since) >= age {
			return true
		}
	}
	return false
}

// noticesOf returns the notices that some actions are for.
func (r *replica) noticesOf(actions []records.Action) (list []state.Notice) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, action := range actions {
		if p := r.pending[action.Alert]; p != nil {
			list = append(list, p.notice)
		}
	}
	return list
}

// orphans returns, by time, the notices that no task has committed. It drops those that the ledger had, and has forgotten.
func (r *replica) orphans() (list []state.Notice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, p := range r.pending {
		switch {
		case r.State.Has(&p.notice):
			delete(r.pending, id)
			r.notePending(id)
		case r.State.Started == 0 || r.State.Predates(&p.notice.Alert): // Headquarters hands it back.
		case time.Since(p.since) >= adoptAfter:
			list = append(list, p.notice)
		}
	}
	slices.SortFunc(list, func(a, b state.Notice) int { return cmp.Compare(a.Alert.Time, b.Alert.Time) })
	return list
}
