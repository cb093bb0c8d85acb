package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// creditAdmins calls the offsets measured that an admin has set. The log doesn't say who chose an offset. The caller holds s.mu.
func (s *Stages) creditAdmins(c *channel, stretch *series.Stretch) {
	for i := range stretch.Caveats {
		caveat := &stretch.Caveats[i]
		isIts := func(clock records.Clock) bool { return clock.ForAll() && clock.Offset == caveat.Offset }
		if caveat.Timing == records.Estimated && slices.ContainsFunc(s.misdatedOf(c.group.Turbine).clocks, isIts) {
			caveat.Timing = records.Measured
		}
	}
}
