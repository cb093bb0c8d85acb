package hq

import (
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// repeatRevised tells a farm of every revised record that it remembers, since a verdict may have been lost with its
// last connection. It asks only about records that it has not seen complete, and those too can be revised.
func (s *session) repeatRevised(isUpgraded bool) error {
	if s.hello.Oldest == 0 {
		return nil
	}
	list := index.Revised(s.farm)
	if isUpgraded { // Releases before 0.3.0 did not keep that list.
		list = index.OfFarm(s.farm)
	}
	return index.EachBetween(s.hq.archive, list, s.hello.Oldest, sample.Forever, func(rows []index.Record[index.Row]) error {
		revised := newVerdicts()
		for _, row := range rows {
			if len(row.Value.Revisions) > 1 {
				revised.add(row)
			}
		}
		if len(revised.list) > 0 {
			s.send(&records.Down{Verdicts: revised.list})
		}
		return nil
	})
}
