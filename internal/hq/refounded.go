package hq

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// noteRefounded takes the version of the configuration that the farm now has. One that has none any more has lost
// its ledger, and so can't know that it has a past. From now on its relay says so. That also asks again
// for what its open records lack, which its logs may have or know to be lost.
func (s *session) noteRefounded(config int) error {
	if config != 0 || s.steward.record.Config == 0 {
		return nil
	}
	open, err := s.openRows(sample.Forever)
	if err != nil {
		return err
	}
	var b archive.Batch
	if err := s.addCutsOf(&b, open, true); err != nil {
		return err
	}
	s.log.Warn("a farm has begun its ledger again", "farm", s.farm, "open records", len(open))
	s.steward.endLedger()
	return s.record(s.ctx, &b)
}

// endLedger notes until when headquarters has the alerts of the farm's last ledger, and what that knew to be lost.
func (t *steward) endLedger() {
	r, isListed := &t.record, len(t.coverage) == 0
	for _, rule := range t.coverage {
		r.LostDisks, r.Outlasted = r.LostDisks.Union(rule.LostDisks), r.Outlasted.Union(rule.Outlasted)
		isListed = isListed || r.Heard == 0 || rule.LostDisks.Meets(sample.Span{From: r.Heard - 1, To: r.Heard})
	}
	if r.Refounded = true; isListed { // Otherwise that ledger was too brief to tell of the one before.
		r.Heard = cmp.Or(t.found.CaughtUp, t.found.LastContact)
	}
}

// withEarlierLedgers adds to a rule's status what those had left unjudged.
func (t *steward) withEarlierLedgers(rule records.RuleStatus) records.RuleStatus {
	if t.record.Refounded {
		rule.Unjudged = rule.Unjudged.Union(t.coverage[rule.Rule].Unjudged.Clip(sample.Span{To: t.record.Heard}))
	}
	return rule
}

// openRows lists the farm's committed alerts that came before some time, and whose records may yet change.
func (s *session) openRows(before sample.Time) (open []*index.Row, err error) {
	err = s.eachRow(s.hq.lists.open, func(row *index.Row) {
		if row.Committed() && row.Received < before {
			open = append(open, row)
		}
	})
	return open, err
}

// askForEndedCuts asks again for what open records lack, where the farm may take that for saved: this machine may have
// started from a backup or a disk image. The farm's logs have the samples for hours.
func (s *session) askForEndedCuts() error {
	v := s.hq.view()
	if v == nil {
		return errCatchingUp
	}
	open, err := s.openRows(max(v.lineage.At, s.hq.started))
	if err != nil {
		return err
	}
	waiting := slices.Sorted(slices.Values(s.hello.Waiting))
	open = slices.DeleteFunc(open, func(row *index.Row) bool {
		_, isWaiting := slices.BinarySearch(waiting, row.Alert.ID())
		return row.Received >= v.lineage.At && (row.Undelivered || isWaiting && s.hello.Wanted.Meets(plan.Window(row.Alert.Time)))
	})
	return s.hq.update(s.ctx, func(b *archive.Batch) error { return s.addCutsOf(b, open, true) })
}

func (s *session) isRefounded() bool {
	v := s.hq.view()
	return v != nil && v.farms[s.farm] != nil && v.farms[s.farm].Refounded
}

// keepReasons keeps a farm with a new ledger from blaming its disks for what its last one had explained.
func (s *session) keepReasons(piece *records.Piece) error {
	if !s.isRefounded() {
		return nil
	}
	return assemble.KeepReasons(index.Source(s.ctx, s.hq.archive), assemble.Place{Farm: s.farm, Group: piece.Group}, piece)
}
