package restore

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A farm that is put back from disk images has its alerts as they then were, and counts their changes on from there.

// IsAhead reports whether headquarters has a later state of an alert than one that its farm has sent, and the farm may go on from that.
func IsAhead(row *index.Row, sent *records.Alert) bool {
	if !row.Committed() || sent.Snapshot == "" || row.Undelivered {
		return false
	}
	// The farm has lost the samples that changed its judgement, so its next word would undo that.
	if (row.Alert.Standing == records.Withdrawn) != (sent.Standing == records.Withdrawn) || math.Float64bits(row.Alert.Value) != math.Float64bits(sent.Value) {
		return false
	}
	isLost := func(deed records.Action) bool { return !sent.Shows(deed) }
	return sent.Rev < row.Alert.Rev || sent.Rev == row.Alert.Rev && slices.ContainsFunc(Deeds(row, false), isLost)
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
