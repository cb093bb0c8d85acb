package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Notice is an alert, or the end of one, that was shown before the ledger had it. Any edge can commit it.
type Notice struct {
	Finding Finding
	Alert   records.Alert
	// Committed is the ledger's record, if only the end is news. A ledger that is begun again lacks it.
	Committed *records.Alert `cbor:",omitempty"`
	// Course is what a ledger that has been dropped had of that.
	Course *records.Course `cbor:",omitempty"`
}

// HasCourseOf reports whether a notice has no later course.
func (a *Alert) HasCourseOf(n *Notice) bool {
	return n.Course == nil || a.Course != nil && a.Course.Rev >= n.Course.Rev
}

// takeCourse takes a notice's, once the ledger has its alert.
func (a *applier) takeCourse(n *Notice) {
	if n.Course == nil {
		return
	}
	id := n.Alert.ID()
	if alert := a.Alerts[id]; alert != nil && !alert.HasCourseOf(n) {
		a.update(id, func(alert *Alert) { alert.Course = n.Course })
		a.unsendCourse(id)
	}
}

// NoticeOf makes a notice again from the alert that it showed.
func NoticeOf(a *records.Alert) Notice {
	f := Finding{Key: a.Key, Severity: a.Severity, Time: a.Time, Found: a.Raised, Value: a.Value, Ended: a.Cleared, Standing: a.Standing, Without: a.Without, Timing: a.Timing}
	f.SilentSince = a.SilentSince
	n := Notice{Finding: f, Alert: *a}
	if a.Snapshot != "" {
		n.Committed = new(*a)
	}
	return n
}

// notice commits what has been shown, unless it is known, and has the alert's task judge that time again.
func (a *applier) notice(n *Notice, former records.Former) {
	if a.Config == nil || a.Has(n) {
		return
	}
	if n.Alert.ByHand != nil { // The farm's last ledger had yet to send it.
		a.takeByHand(n.Alert)
		return
	}
	f := n.Finding
	switch have := a.Alerts[n.Alert.ID()]; {
	case have == nil:
	case have.Trial && a.logic >= Logic5:
		a.dropTrial(have)
	case have.Has(n):
		return
	default:
		a.revise(have.ID(), func(alert *Alert) {
			alert.Ended = f.Ended
			alert.showEnd()
		})
		a.doubt(a.slotAt(have, f.Ended), f.Ended)
		return
	}
	a.unfoldForAlert(&n.Alert)
	if slot, ok := a.slotOf(&n.Alert); ok {
		f.Slot, f.Standing = slot, records.Provisional
		a.find(a.Tasks[slot], &f)
		a.doubt(slot, f.Time)
		if f.Ended != 0 {
			a.doubt(slot, f.Ended)
		}
		return
	}
	a.takeStray(n, former)
}

// dropTrial frees the id of a trial's hidden alert for one that has been shown. The trial finds its own again, as a twin.
func (a *applier) dropTrial(alert *Alert) {
	id := alert.ID()
	for _, t := range a.Tasks {
		if i := slices.Index(t.Alerts, Dated{Time: alert.Time, ID: id}); i >= 0 {
			t.Alerts = slices.Delete(t.Alerts, i, i+1)
			a.restart(t)
		}
	}
	if line := a.Lines[alert.Slot.Line]; line != nil {
		a.count(line, alert, -1)
		a.doubt(alert.Slot, alert.Time)
	}
	a.Order = slices.DeleteFunc(a.Order, func(other records.AlertID) bool { return other == id })
	a.drop(id)
}

// takeStray commits, as withdrawn, an alert whose edge was cut off and went on with a rule that had been changed.
func (a *applier) takeStray(n *Notice, former records.Former) {
	f := n.Finding
	rule, cat := a.Rule(n.Alert.Rule, n.Alert.Version)
	if rule == nil && f.Time < a.Started {
		if rule, cat = former.Rule(n.Alert.Rule, n.Alert.Version); rule != nil && cat.Version < a.Catalog().Version && a.Catalogs[cat.Version] == nil {
			a.Catalogs[cat.Version] = cat
		}
	}
	if rule == nil || !rule.Plan.Fits(cat) || a.Catalogs[rule.Catalog] == nil {
		a.Forgotten[n.Alert.ID()] = a.Index
		return
	}
	a.LastWatch++
	a.Rules[a.LastWatch] = rule
	f.Slot, f.Standing = Slot{}, records.Withdrawn
	alert := &Alert{Alert: n.Alert, Watch: a.LastWatch}
	if f.Time < a.Started {
		a.takeEarlier(alert, f, n.Committed)
		return
	}
	a.raise(alert, &f)
	alert.StandingReason = "It was raised by a machine that was cut off, under a version of the rule that was no longer in force."
	a.listStray(alert)
}

// listStray tells the task that judges an alert's key and time that it is none of its own.
func (a *applier) listStray(alert *Alert) {
	for id, line := range a.Lines {
		if line.Rule != alert.Rule {
			continue
		}
		if _, t := a.taskAt(id, alert.Key, alert.Time); t != nil {
			t.Strays = append(t.Strays, alert.ID())
			a.restart(t)
		}
	}
}

// Has reports whether the ledger has, or has had, all that a notice says.
func (s *State) Has(n *Notice) bool {
	id := n.Alert.ID()
	if alert := s.Alerts[id]; alert != nil {
		return alert.Has(n) && alert.HasCourseOf(n) && !alert.Trial
	}
	return s.Forgotten[id] != 0
}

// slotOf finds the task that judges an alert's rule, key and time, if that finds the same as the alert's version.
func (s *State) slotOf(alert *records.Alert) (Slot, bool) {
	for id, line := range s.Lines {
		if line.Rule != alert.Rule || !line.Span.Has(alert.Time) {
			continue
		}
		rule, cat := s.RuleOf(line.At(alert.Time))
		slot := SlotOf(id, stage.PartitionOf(&rule.Plan.Condition, cat, alert.Key))
		for slot.Spell = range line.Spells[slot.Partition()] + 1 {
			if t := s.Tasks[slot]; t != nil && t.Span.Has(alert.Time) {
				return slot, rule.Rings() && !s.isStray(alert, line, t)
			}
		}
	}
	return Slot{}, false
}

// isStray reports whether an alert is of a version of its rule that the farm has run, but never in some task.
func (s *State) isStray(alert *records.Alert, line *Line, t *Task) bool {
	first := line.At(t.Began + 1)
	hasRun := slices.ContainsFunc(line.Watches, func(w Watch) bool {
		return first <= w.ID && w.ID <= t.Watch && s.Rules[w.ID].Version == alert.Version
	})
	if hasRun {
		return false
	}
	rule, _ := s.Rule(alert.Rule, alert.Version)
	return rule != nil
}

// OwesHQ reports whether headquarters lacks a change of an alert, or can't finish its record without word from the farm.
func (s *State) OwesHQ(id records.AlertID) bool {
	_, isUnsealed := s.Unsealed[id]
	alert := s.Alerts[id]
	return s.Unsent[id] || alert.Checking || alert.InDoubt || isUnsealed && alert.State != records.Complete
}

// takeEarlier commits an alert that was shown under the farm's last ledger. No task judges that time, so nothing confirms or overturns it.
func (a *applier) takeEarlier(alert *Alert, f Finding, committed *records.Alert) {
	f.Standing = records.Provisional
	if committed != nil {
		alert.Alert = *committed
		alert.Rev++
		if committed.ClearedBy != "" {
			alert.Stopped, alert.StoppedBy = committed.Cleared, committed.ClearedBy
		}
		f.Standing, f.Value, f.Without, f.Timing = committed.Standing, committed.Value, committed.Without, committed.Timing
	}
	undecided := f.Standing == records.Provisional
	if undecided {
		f.Standing = records.Unjudged
	}
	a.raise(alert, &f)
	if undecided {
		alert.StandingReason = records.LedgerLostReason
	} else {
		alert.StandingReason = committed.StandingReason
	}
	if alert.Cleared == 0 {
		alert.stop(a.Started, "its farm's ledger was begun again")
	}
	seals := alert.Seals
	isSealed := len(seals) > 0 && sealsAll(seals, alert, len(a.Rules[alert.Watch].Plan.Steps)) && !records.AnyOpen(seals) && !seals[0].Outdated
	if isSealed || a.logic < Logic5 {
		delete(a.Unsealed, alert.ID())
	}
	if committed != nil && committed.Checking && a.logic >= Logic5 { // Only the last ledger knew which samples were late.
		a.unsave([]records.AlertID{alert.ID()})
	}
}
