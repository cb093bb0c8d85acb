package hq

import (
	"fmt"
	"iter"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// recordWithin leaves room, inside the five minutes promised, for a failover and
	// for the verdict to cross the link.
	recordWithin = 5*sample.Minute - 6*sample.Second
	// routeSearch is how long a farm may take to find an edge with a route. With two that have none, it takes 15 s.
	routeSearch = 30 * sample.Second
	// longestHeldBack is how old a pending alert can be with no fault of the link: a farm with no quorum keeps a silence to itself for 3 minutes.
	longestHeldBack = 3*sample.Minute + routeSearch
	// lateDetector is how much of the five minutes a detector's own lag can use up.
	lateDetector = sample.Minute
)

// changeRows edits some of the farm's alerts. edit returns nil to leave
// a row alone, and finish, if set, adds to each batch last, given the rows that now get their
// snapshot ids. The farm then hears the verdicts that the rows already had.
func (s *session) changeRows(ids []records.AlertID,
	edit func(i int, row index.Record[index.Row], b *archive.Batch) (*index.Row, error), finish func(*archive.Batch, []*index.Row) error,
) error {
	if len(ids) > manyRows {
		leave, err := s.hq.cpu.Enter(s.ctx, fair.Claim{Group: "alerts", Member: strconv.Itoa(s.farm)})
		if err != nil {
			return err
		}
		defer leave()
	}
	before := make([]index.Record[index.Row], len(ids))
	err := updateAll(s.ctx, s.hq, ids, func(b *archive.Batch, some iter.Seq2[int, records.AlertID]) error {
		var added []*index.Row
		rows := s.hq.newRowWriter()
		for i, id := range some {
			row, err := index.GetRow(s.hq.archive, id)
			if err != nil {
				return err
			}
			if row.Value != nil && row.Value.Alert.Farm != s.farm {
				continue
			}
			after, err := edit(i, row, b)
			if err != nil {
				return err
			}
			before[i] = row
			if after == nil {
				continue
			}
			rows.put(b, row, after)
			if after.Committed() && !row.Value.Committed() {
				added = append(added, after)
			}
		}
		rows.finish(b)
		if finish == nil {
			return nil
		}
		return finish(b, added)
	})
	known := newVerdicts()
	for _, row := range before {
		known.add(row)
	}
	if err == nil && len(known.list) > 0 {
		s.send(&records.Down{Verdicts: known.list})
	}
	return err
}

func (s *session) storeAlerts(alerts []records.Alert) error {
	latest := map[records.AlertID]*records.Alert{}
	var ids []records.AlertID
	for i := range alerts {
		a := &alerts[i]
		if a.Farm != s.farm {
			return fmt.Errorf("farm %d sent an alert of farm %d", s.farm, a.Farm)
		}
		hasSeverity := plan.Warn <= a.Severity && a.Severity <= plan.Critical
		if !hasSeverity && (a.ByHand == nil || a.Severity != 0) || a.Time <= 0 || a.Time >= sample.Forever {
			return fmt.Errorf("alert %s has an impossible severity or time", a.ID())
		}
		id := a.ID()
		if have := latest[id]; have == nil {
			ids, latest[id] = append(ids, id), a
		} else if supersedes(a, have) {
			latest[id] = a
		}
	}
	// Alerts with the same causes reach their judge together, which then decodes those once.
	slices.SortFunc(ids, func(a, b records.AlertID) int { return records.CompareAlerts(latest[a], latest[b]) })
	var batches errgroup.Group
	batches.SetLimit(4)
	for ids := range slices.Chunk(ids, rowsPerBatch) {
		batches.Go(func() error {
			var ahead []records.Ahead
			defer func() { s.sendAhead(ahead) }()
			return s.changeRows(ids, func(i int, row index.Record[index.Row], _ *archive.Batch) (*index.Row, error) {
				a := latest[ids[i]]
				stillPending := row.Value != nil && a.Snapshot == ""
				if row.Value.Committed() || stillPending {
					if a.RuleSum == 0 {
						a.RuleSum = row.Value.Alert.RuleSum
					}
					if restore.IsAhead(row.Value, a) {
						ahead = append(ahead, records.Ahead{Alert: ids[i], Rev: row.Value.Alert.Rev, Deeds: restore.Deeds(row.Value, true)})
					}
					if dispute, isOverruled := restore.Dispute(row.Value, a); dispute != nil {
						if ahead = append(ahead, *dispute); isOverruled {
							return nil, nil
						}
					}
					return s.revisedRow(row.Value, a)
				}
				if expired, err := s.hq.hasExpired(a); row.Value == nil && expired || err != nil {
					return nil, err
				}
				return s.newRow(a, row.Value)
			}, s.addCuts)
		})
	}
	err := batches.Wait()
	if slices.ContainsFunc(alerts, s.lacksRuleOf) {
		s.hasRules.Store(false)
	}
	if err != nil {
		return err
	}
	return s.handBackEarlier(alerts)
}

func supersedes(a, old *records.Alert) bool {
	if (a.Snapshot == "") != (old.Snapshot == "") {
		return a.Snapshot != ""
	}
	// A farm without a quorum can't count a change, but it can tell of an end.
	hasEnded := a.Rev == old.Rev && a.Cleared != 0 && old.Cleared == 0
	return a.Rev > old.Rev || hasEnded || old.ClearedBy == restore.ForgottenBy
}

// newRow makes an alert's row, in place of the one that it had while pending, if any.
// The ledger may have committed another edge's finding of it, and that is what the farm captures.
func (s *session) newRow(a *records.Alert, pending *index.Row) (*index.Row, error) {
	now := sample.Now()
	began := min(max(a.Time, a.Raised-lateDetector), now)
	row := &index.Row{Received: now, Recovered: a.Resent, Early: a.Snapshot == ""}
	if pending != nil {
		row.Alert, row.Revisions, row.Review = pending.Alert, pending.Revisions, pending.Review
		row.Received, row.Actions = pending.Received, undone(pending.Actions, a)
	}
	row.SetAlert(*a)
	row.Alert.Resent, row.Alert.Earlier, row.Alert.EndPending, row.Alert.DatesReversals = false, false, false, false
	row.EndPending = a.EndPending
	if pending != nil {
		row.Alert.Raised = min(a.Raised, pending.Alert.Raised)
		keepPendingEnd(row, pending, a)
	}
	returned := s.opened
	if s.isDetour.Load() {
		returned -= routeSearch
	}
	if a.Snapshot == "" && now-a.Raised < longestHeldBack {
		returned = began // A connection may have been replaced meanwhile.
	}
	row.Due, row.Open = max(began, returned)+recordWithin, true
	if pending != nil && !pending.Recorded() {
		row.Due = min(row.Due, pending.Due) // The quorum's return brings a new connection, but earns no more time.
	}
	if a.ByHand != nil {
		row.Due = dueByHand(a.ByHand, now)
	}
	if a.Snapshot == "" {
		return row, nil
	}
	switch _, _, err := s.hq.ruleOf(a); {
	case isUnknown(err) && (a.Resent || s.mayBeAhead.Load() || s.hq.restoredLately()) && len(row.Revisions) == 0:
		row.Open = false // It gets no record until its farm has been asked for the rule.
	case isUnknown(err):
		// Nobody can say what its snapshot should hold, but the alert must not vanish.
		s.log.Error("stored an alert without a snapshot", "alert", a.ID(), "error", err)
		row.Open, row.Revisions = false, append(slices.Clip(row.Revisions), index.Revision{State: records.Partial, Saved: now})
	case err != nil:
		return nil, err
	}
	return row, nil
}

// revisedRow takes in what the farm has since learnt, or returns nil if that is nothing.
func (s *session) revisedRow(old *index.Row, a *records.Alert) (*index.Row, error) {
	if old.Undelivered {
		delivered := *old
		delivered.Undelivered, delivered.Alert.Checking, delivered.Alert.Undated, delivered.Alert.InDoubt = false, a.Checking, a.Undated, a.InDoubt
		return &delivered, nil
	}
	if !supersedes(a, &old.Alert) {
		return nil, nil
	}
	have := old.Alert
	have.Rev, have.Cleared, have.ClearedBy, have.Unchecked = a.Rev, a.Cleared, a.ClearedBy, a.Unchecked
	have.Ack, have.Remarks, have.EndUnsure, have.Backlogged = a.Ack, a.Remarks, a.EndUnsure, a.Backlogged
	have.Standing, have.StandingReason = a.Standing, a.StandingReason
	have.Value, have.Without, have.Timing, have.Checking = a.Value, a.Without, a.Timing, a.Checking
	have.Undated, have.InDoubt, have.Reopened, have.Rejudged = a.Undated, a.InDoubt, a.Reopened, a.Rejudged
	// While a farm seals an alert again it may send it with fewer seals. Those take nothing from a complete record.
	complete := old.Latest().State == records.Complete
	sealedAgain := len(a.Seals) > 0 && len(a.Seals) == len(have.Seals) && a.Seals[0].Edition > have.Seals[0].Edition
	if !complete || sealedAgain && len(a.Seals[len(a.Seals)-1].Unmarked) == 0 && !records.AnyOpen(a.Seals) {
		have.Seals = a.Seals
	}
	row := *old
	row.SetAlert(have)
	row.EndPending = old.Committed() && (a.EndPending || a.Rev == old.Alert.Rev && old.Alert.Cleared == 0)
	keepPendingEnd(&row, old, a)
	if row.Actions = undone(row.Actions, a); old.Committed() { // A farm that is put back from disk images loses some that it had shown.
		row.Actions = append(undone(restore.Deeds(old, false), a), row.Actions...)
	}
	if row.Open || !row.Committed() || index.SameVerdict(&old.Alert, &have) {
		return &row, nil
	}
	_, _, err := s.hq.ruleOf(a)
	if isUnknown(err) {
		return &row, nil
	}
	row.Open = true
	return &row, err
}

// keepPendingEnd gives a row the end that it had from an edge, if the ledger has only yet to hear of that. It is handed back meanwhile.
func keepPendingEnd(row, old *index.Row, sent *records.Alert) {
	was := &old.Alert
	isPending := was.Cleared != 0 && (old.EndPending || !old.Committed()) && was.ClearedBy == ""
	firstToUndo := was.Rev + 2 // One change commits the end, and the next takes it back.
	if !old.Committed() {
		firstToUndo = 1
	}
	mayBeUndone := sent.Reopened >= was.Cleared || !sent.DatesReversals && sent.Rev >= firstToUndo
	if isPending && sent.Cleared == 0 && !mayBeUndone {
		row.Alert.Cleared, row.Alert.Backlogged, row.Alert.Unchecked, row.EndPending = was.Cleared, was.Backlogged, false, row.Committed()
	}
}

// undone returns the actions that the farm's record of an alert does not show yet.
func undone(actions []records.Action, a *records.Alert) []records.Action {
	return slices.DeleteFunc(slices.Clone(actions), a.Shows)
}
