package restore

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A farm that is put back from disk images has its alerts as they then were, and counts their changes on from there.

// IsAhead reports whether headquarters has a later state of an alert than one that its farm has sent, and the farm may go on from that.
func IsAhead(row *index.Row, sent *records.Alert) bool {
	if !row.Committed() || sent.Snapshot == "" || row.Undelivered {
		return false
	}
	if row.Alert.Judgement().Differs(sent.Judgement()) { // Its next word would undo the later one.
		return false
	}
	isLost := func(deed records.Action) bool { return !sent.Shows(deed) }
	return sent.Rev < row.Alert.Rev || sent.Rev == row.Alert.Rev && slices.ContainsFunc(Deeds(row, false), isLost)
}

// Dispute returns what to tell a farm that has sent another judgement of an alert than headquarters has, unless that is simply its next.
// It reports whether headquarters' is the later, so that nothing of what was sent counts.
func Dispute(row *index.Row, sent *records.Alert) (ahead *records.Ahead, isOverruled bool) {
	own, theirs := row.Alert.Judgement(), sent.Judgement()
	if !row.Committed() || sent.Snapshot == "" || sent.OnTrends || !own.Differs(theirs) { // A farm takes its trends back, and judges those again.
		return nil, false
	}
	if !sent.DatesReversals {
		theirs.Rejudged = own.Rejudged
	}
	if isOverruled = own.Overrules(theirs); !isOverruled && theirs.Rev > own.Rev {
		return nil, false
	}
	return &records.Ahead{Alert: sent.ID(), Rev: -1, Deeds: Deeds(row, true), Judged: &own}, isOverruled
}

// HasChangedSince reports whether an alert has been judged again after some time, or anybody has acted on it.
func HasChangedSince(a *records.Alert, since sample.Time) bool {
	isLater := func(deed records.Action) bool { return deed.At > since }
	return a.Rejudged > since || slices.ContainsFunc(Deeds(&index.Row{Alert: *a}, false), isLater)
}

// Deeds returns what a farm has shown of an alert, and would never take back: its acknowledgement, its notes, and a clear by hand.
// With anyEnd, a recovery counts as a clear too.
func Deeds(row *index.Row, anyEnd bool) []records.Action {
	a := &row.Alert
	deeds := slices.Clone(a.Remarks)
	if a.Ack != nil {
		deeds = slices.Insert(deeds, 0, records.Action{Alert: a.ID(), Ack: *a.Ack})
	}
	mayBeUndone := a.ClearedBy == ForgottenBy || a.ClearedBy == state.RuleGone || a.Standing == records.Withdrawn || row.EndPending
	if a.Cleared != 0 && (anyEnd || a.ClearedBy != "") && !mayBeUndone {
		return slices.Insert(deeds, 0, records.Action{Alert: a.ID(), Clear: true, Ack: records.Ack{By: a.ClearedBy, At: a.Cleared}})
	}
	return slices.DeleteFunc(deeds, func(note records.Action) bool { return note.Clear }) // Those ended nothing, but would now.
}
