package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A farm remembers keptAlerts finished alerts, and up to mostAlerts while they are younger than
	// keptFor. Input that comes later than the oldest of a task's is not judged. Headquarters keeps them all.
	keptAlerts, mostAlerts = 20_000, 100_000
	keptFor                = sample.Hour
	// mostForgotten bounds the ids that wait for an edge that stays away. The oldest go first.
	mostForgotten = 500_000
	// returnedFor is how long an edge that has returned gets to commit what it showed while it was away.
	returnedFor = sample.Minute
	// pruneEvery is in ledger entries.
	pruneEvery = 256
)

func (a *applier) prune() {
	if a.Index%pruneEvery != 0 {
		return
	}
	whole := a.wholeSince() < a.now-returnedFor
	if whole {
		clear(a.Forgotten)
	}
	a.pruneAlerts()
	a.pruneClears()
	if len(a.Forgotten) > mostForgotten {
		oldestKept := slices.Sorted(maps.Values(a.Forgotten))[len(a.Forgotten)/10]
		maps.DeleteFunc(a.Forgotten, func(_ records.AlertID, index uint64) bool { return index < oldestKept })
	}
	a.prunePast()
	a.fold(worthFolding)
	if whole {
		a.pruneTasks()
		a.forgetRecordings()
	}
}

// wholeSince returns since when every edge has been live.
func (s *State) wholeSince() sample.Time {
	var since sample.Time
	for _, member := range s.View.Edges {
		if member.Role != Live {
			return sample.Forever
		}
		since = max(since, member.Since)
	}
	return since
}

func (a *applier) pruneAlerts() {
	count := len(a.Order)
	if count <= keptAlerts {
		return
	}
	touched := map[int]bool{} // Lines.
	a.Order = slices.DeleteFunc(a.Order, func(id records.AlertID) bool {
		alert := a.Alerts[id]
		spare := count > mostAlerts || count > keptAlerts && alert.Cleared < a.now-keptFor
		if !spare || !a.finished(id) {
			return false
		}
		count--
		a.drop(id)
		delete(a.Following, id)
		a.Forgotten[id] = a.Index
		a.ForgotThrough = max(a.ForgotThrough, alert.Cleared)
		if t := a.Tasks[alert.Slot]; t != nil {
			t.judgeFrom(alert.Cleared)
		}
		for _, heir := range a.heirs(alert) {
			heir.judgeFrom(alert.Cleared)
		}
		touched[alert.Slot.Line] = true
		return true
	})
	for slot, t := range a.Tasks {
		if touched[slot.Line] {
			t.Alerts = slices.DeleteFunc(t.Alerts, func(d Dated) bool { return a.Alerts[d.ID] == nil })
		}
	}
}

func (t *Task) judgeFrom(at sample.Time) { t.Span.From = min(max(t.Span.From, at), t.Span.To) }

// finished reports whether nothing more is due for an alert.
func (s *State) finished(id records.AlertID) bool {
	alert := s.Alerts[id]
	_, unsealed := s.Unsealed[id]
	recorded := alert.Trial || alert.State != "" && !s.Unsent[id] && s.Cuts[alert.Snapshot] == nil
	return alert.Cleared != 0 && alert.Standing != records.Provisional && recorded && !unsealed && !s.owesCourse(id) && s.judgedThrough(alert.Slot, alert.Cleared) &&
		s.judgedThrough(s.slotAt(alert, alert.Cleared), alert.Cleared)
}

// judgedThrough reports whether a task has nothing left to do up to some time.
func (s *State) judgedThrough(slot Slot, at sample.Time) bool {
	t := s.Tasks[slot]
	if t == nil {
		return true
	}
	waiver := s.WaiverOf(slot)
	return s.hasRead(t, waiver, at) && !waiver.Doubts.Meets(sample.Span{To: at})
}

// hasRead is judgedThrough, but for a waiver's doubts.
func (s *State) hasRead(t *Task, waiver Waiver, at sample.Time) bool {
	unseen := slices.ContainsFunc(s.LateAfter(waiver.Seen), func(late Late) bool { return late.Span.From < at })
	return waiver.Through >= min(at, t.Span.To) && !unseen
}

func (a *applier) prunePast() {
	excess := len(a.Past) - keptAlerts
	a.Past = slices.DeleteFunc(a.Past, func(past *Past) bool {
		old := excess > 0 || a.logic < Logic5 && past.Span.To < a.now-LateLimit
		excess--
		return old && a.Cuts[past.ID] == nil
	})
}

// isOutlasted reports whether an heir may still change one of an ended task's alerts.
func (a *applier) isOutlasted(t *Task) bool {
	return slices.ContainsFunc(t.Alerts, func(d Dated) bool {
		alert := a.Alerts[d.ID]
		return alert.lastsPast(t.Span.To) && (alert.Cleared == 0 || alert.Cleared > a.now-LateLimit)
	})
}

// pruneTasks drops the tasks that ended long ago, and the lines that have none left.
func (a *applier) pruneTasks() {
	used := map[int]bool{}
	for slot, t := range a.Tasks {
		waiver := a.WaiverOf(slot)
		if t.Span.To > a.now-LateLimit || waiver.Through < t.Span.To || len(waiver.Doubts) > 0 || a.isOutlasted(t) {
			used[slot.Line] = true
			continue
		}
		a.dropTask(slot)
	}
	a.Folds = slices.DeleteFunc(a.Folds, func(f *Fold) bool { return f.Span.To <= a.now-LateLimit })
	for _, f := range a.Folds {
		used[f.Line] = true
	}
	maps.DeleteFunc(a.Lines, func(id int, line *Line) bool { return !used[id] && line.Span.To != sample.Forever })
}

func (a *applier) dropTask(slot Slot) {
	delete(a.Tasks, slot)
	delete(a.Waivers, slot)
	a.regroup()
	a.Changes.Routing = true
}
