package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// creditAdmins calls the offsets measured that an admin has set. The log doesn't say who chose an offset. It needs the lane's lock.
func (c *channel) creditAdmins(stretch *series.Stretch) {
	for i := range stretch.Caveats {
		caveat := &stretch.Caveats[i]
		isIts := func(clock records.Clock) bool { return clock.ForAll() && clock.Offset == caveat.Offset }
		if caveat.Timing == records.Estimated && slices.ContainsFunc(c.dates.clocks, isIts) {
			caveat.Timing = records.Measured
		}
	}
}
