package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A task no longer judges the time before an alert that the farm has forgotten. A notice of that time may be true or false.
// As it is, the ledger would take it for one of a changed rule, and withdraw it. It takes one from before its own start as it is told,
// and every release does the same with that. So such a notice is proposed with an earlier finding. The alert itself keeps its time.

const (
	unjudgeableReason = "It was raised by a machine that was cut off. The farm has since forgotten later alerts of its rule, so it can be neither confirmed nor withdrawn."
	unjudgeableBy     = "its farm could no longer judge that time"
	// beforeAnyLedger is the same for all, so that alerts of about one time still share a snapshot, and no others do.
	beforeAnyLedger = 20 * 365 * 24 * sample.Hour
)

// AsProposed returns some notices in the form in which they are to be committed.
func (s *State) AsProposed(notices []Notice) []Notice {
	if s.ForgotThrough == 0 {
		return notices
	}
	notices = slices.Clone(notices)
	for i := range notices {
		n := &notices[i]
		if n.Alert.Time > s.ForgotThrough || n.Finding.Time < s.Started || s.Alerts[n.Alert.ID()] != nil {
			continue
		}
		if t := s.formerJudge(&n.Alert); t != nil {
			n.leaveUnjudged(t.Span.From)
		}
	}
	return notices
}

// formerJudge returns the task that would have found an alert, if that no longer judges its time.
func (s *State) formerJudge(alert *records.Alert) *Task {
	for id, line := range s.Lines {
		if line.Rule != alert.Rule {
			continue
		}
		if _, t := s.taskAt(id, alert.Key, alert.Time); t != nil && alert.Time <= t.Span.From && !s.isStray(alert, line, t) {
			return t
		}
	}
	return nil
}

// leaveUnjudged takes the time from which a task follows the alert's key without it.
func (n *Notice) leaveUnjudged(end sample.Time) {
	alert := n.Alert
	if n.Committed != nil {
		alert = *n.Committed
	}
	if n.Committed == nil || alert.Standing == records.Provisional {
		alert.Standing, alert.StandingReason = records.Unjudged, unjudgeableReason
	}
	if n.Finding.Ended == 0 && alert.Cleared == 0 {
		alert.Cleared, alert.ClearedBy = end, unjudgeableBy
	}
	n.Committed = &alert
	if n.Finding.Time -= beforeAnyLedger; n.Finding.Sampled != 0 {
		n.Finding.Sampled -= beforeAnyLedger
	}
}
