package hq

import (
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
)

// noteRefounded takes the version of the configuration that the farm now has. One that has none any more has lost
// its ledger, and so can't know that it has a past. From now on its relay says so. That also asks again
// for what its open records lack, which its logs may have or know to be lost.
func (s *session) noteRefounded(config int) error {
	if config != 0 || s.steward.record.Config == 0 {
		return nil
	}
	var open []*index.Row
	if err := index.Each(s.archive, index.Open, sample.Forever, func(rows []index.Record[index.Row]) error {
		for _, row := range rows {
			if row.Value.Alert.Farm == s.farm && row.Value.Committed() {
				open = append(open, row.Value)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	var b archive.Batch
	if err := s.addCutsOf(&b, open, true); err != nil {
		return err
	}
	s.log.Warn("a farm has begun its ledger again", "farm", s.farm, "open records", len(open))
	s.steward.record.Refounded = true
	return s.record(s.ctx, &b)
}
