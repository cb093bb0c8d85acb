package hq

import (
	"cmp"
	"errors"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A restore loses records that their farms take for saved. So each farm then goes through all the alerts
// that it remembers, and its ledger opens the lost ones again. Its record here says when that is done.

// wentBack is an index.Farm.Recounted that is no restore's time.
const wentBack = -1

// noticeLostRecord notes that a recount is due if the farm's last saved record or course is gone. Nothing else shows a disk image.
func (s *session) noticeLostRecord() error {
	lacksRecord, err := s.hq.lacksRecord(s.hello.LastSaved)
	if err != nil {
		return err
	}
	if lacksCourse, err := s.hq.lacksCourse(s.hello.LastCourse); !lacksRecord && !lacksCourse || err != nil {
		return err
	}
	return s.setRecounted(wentBack)
}

func (h *HQ) lacksRecord(r *records.Receipt) (bool, error) {
	if r == nil {
		return false, nil
	}
	row, err := index.GetRow(h.archive, r.Alert)
	if err != nil {
		return false, err
	}
	return h.lacks(row.Value, r)
}

func (h *HQ) lacksCourse(r *records.CourseReceipt) (bool, error) {
	if r == nil {
		return false, nil
	}
	switch row, err := index.GetRow(h.archive, r.Alert); {
	case err != nil:
		return false, err
	case row.Value == nil:
		return h.lacks(nil, &records.Receipt{Time: r.Time})
	default:
		return courseRev(row.Value) < r.Rev, nil
	}
}

func courseRev(row *index.Row) sample.Time { return cmp.Or(row.Course, &records.Course{}).Rev }

func (s *session) setRecounted(restored sample.Time) error {
	return s.tell(func() error {
		s.steward.record.Recounted = restored
		return s.record(s.ctx, &archive.Batch{})
	})
}

// recount returns once the farm's ledger knows all that headquarters has lost of its alerts.
func (s *session) recount() error {
	v := s.hq.view()
	if v == nil || v.farms[s.farm] == nil {
		return errCatchingUp
	}
	if v.farms[s.farm].Recounted == v.lineage.At {
		return nil
	}
	if s.hello.Oldest == 0 { // It remembers none.
		return s.setRecounted(v.lineage.At)
	}
	var step records.Recount
	var last records.Answer
	for lost := 0; ; {
		var err error
		if step.Lost, err = s.compareReceipts(last.Receipts, last.Courses); err != nil {
			return err
		}
		answer, err := s.hq.ask(s.ctx, s.farm, records.Ask{Recount: &step})
		if errors.Is(err, model.ErrRefused) && chans.Sleep(s.ctx, time.Second) { // Its link may be full of the last step's alerts.
			continue
		} else if err != nil {
			return err
		}
		if lost, last = lost+len(step.Lost), *answer; len(last.Receipts) == 0 {
			s.log.Info("a farm sends again what headquarters has lost", "farm", s.farm, "alerts", lost)
			return s.setRecounted(v.lineage.At)
		}
		step.After = last.Receipts[len(last.Receipts)-1]
	}
}

// compareReceipts returns the alerts whose samples may be lost. It asks for those of which only a later word or course is.
func (s *session) compareReceipts(receipts []records.Receipt, courses map[records.AlertID]sample.Time) (lost []records.AlertID, err error) {
	var older []records.AlertID
	for i, r := range receipts {
		row, err := index.GetRow(s.hq.archive, r.Alert)
		if err != nil {
			return nil, err
		}
		switch lacks, err := s.hq.lacks(row.Value, &receipts[i]); {
		case err != nil:
			return nil, err
		case lacks || row.Value != nil && row.Value.Open:
			lost = append(lost, r.Alert)
		case row.Value != nil && (row.Value.Alert.Rev < r.Rev || courseRev(row.Value) < courses[r.Alert]):
			older = append(older, r.Alert)
		}
	}
	if older != nil {
		s.send(&records.Down{Unknown: older})
	}
	return lost, nil
}

// lacks reports whether a row, which may be nil, has less than a receipt says, and not by retention.
func (h *HQ) lacks(row *index.Row, r *records.Receipt) (bool, error) {
	if row == nil {
		isOld, err := h.isPastRetention(r.Time)
		return !isOld, err
	}
	return !row.Committed() || len(row.Revisions) < r.Revision || r.Revision > 0 && row.Revisions[r.Revision-1].State != r.State, nil
}
