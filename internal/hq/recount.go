package hq

import (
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

// noticeLostRecord notes that a recount is due if the farm's last saved record is gone. Nothing else shows a disk image.
func (s *session) noticeLostRecord() error {
	if s.hello.LastSaved == nil {
		return nil
	}
	row, err := index.GetRow(s.hq.archive, s.hello.LastSaved.Alert)
	if err != nil {
		return err
	}
	if lacks, err := s.hq.lacks(row.Value, s.hello.LastSaved); !lacks || err != nil {
		return err
	}
	return s.setRecounted(wentBack)
}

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
	var receipts []records.Receipt
	for lost := 0; ; {
		var err error
		if step.Lost, err = s.compareReceipts(receipts); err != nil {
			return err
		}
		answer, err := s.hq.ask(s.ctx, s.farm, records.Ask{Recount: &step})
		if errors.Is(err, model.ErrRefused) && chans.Sleep(s.ctx, time.Second) { // Its link may be full of the last step's alerts.
			continue
		} else if err != nil {
			return err
		}
		if lost, receipts = lost+len(step.Lost), answer.Receipts; len(receipts) == 0 {
			s.log.Info("a farm sends again what headquarters has lost", "farm", s.farm, "alerts", lost)
			return s.setRecounted(v.lineage.At)
		}
		step.After = receipts[len(receipts)-1]
	}
}

// compareReceipts returns the alerts whose samples may be lost. It asks for those of which only a later word is.
func (s *session) compareReceipts(receipts []records.Receipt) (lost []records.AlertID, err error) {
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
		case row.Value != nil && row.Value.Alert.Rev < r.Rev:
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
