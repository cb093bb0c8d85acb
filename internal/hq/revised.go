package hq

import (
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// verdictsOvertake is far more than one verdict can get ahead of another.
const verdictsOvertake = 10 * sample.Minute

// repeatRevised tells a farm of the revisions whose verdicts may have been lost with its last connection.
// It asks only about records that it has not seen complete, and those too can be revised.
func (s *session) repeatRevised(hello *records.Hello) error {
	if hello.Oldest == 0 {
		return nil
	}
	return index.EachBetween(s.hq.archive, index.Revised(s.farm), hello.Oldest, sample.Forever, func(rows []index.Record[index.Row]) error {
		missed := newVerdicts()
		for _, row := range rows {
			if row.Value.Latest().Saved > hello.LastSaved-verdictsOvertake {
				missed.add(row)
			}
		}
		if len(missed.list) > 0 {
			s.send(&records.Down{Verdicts: missed.list})
		}
		return nil
	})
}
