package source

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The log doesn't say who chose an offset, or when. The ledger does.

// offsets is the ledger's, by turbine, and when the edges' own clocks may have been behind.
type offsets struct {
	clocks    map[int][]records.Clock
	unchecked sample.Spans
}

func offsetsOf(farm *state.State) *offsets {
	return &offsets{maps.Clone(farm.Clocks), state.UncheckedIn(farm.Notes[state.UncheckedKey].Value)}
}

// weighOffsets says how far those of a stretch can be trusted.
func (c *channel) weighOffsets(stretch *series.Stretch) {
	known := c.offsets.Load()
	if known == nil {
		return
	}
	creditAdmins(stretch.Caveats, known.clocks[c.turbine])
	for _, unchecked := range known.unchecked {
		stretch.Caveats = doubtOffsets(stretch.Caveats, known.clocks[c.turbine], unchecked)
	}
}

// creditAdmins calls the offsets measured that an admin has set.
func creditAdmins(caveats records.Caveats, clocks []records.Clock) {
	for i := range caveats {
		caveat := &caveats[i]
		isIts := func(clock records.Clock) bool { return clock.ForAll() && clock.Offset == caveat.Offset }
		if caveat.Timing == records.Estimated && slices.ContainsFunc(clocks, isIts) {
			caveat.Timing = records.Measured
		}
	}
}

// doubtOffsets calls samples unverified, up to the end of a time in which the edges' own clocks may have been behind, if their offset was set in it.
func doubtOffsets(caveats records.Caveats, clocks []records.Clock, unchecked sample.Span) records.Caveats {
	isInDoubt := func(c records.Caveat) bool {
		isIts := func(clock records.Clock) bool { return unchecked.Has(clock.At) && clock.Agrees(c.Offset) }
		return c.Timing == records.Estimated && c.Offset != 0 && c.Span.From < unchecked.To && slices.ContainsFunc(clocks, isIts)
	}
	if !slices.ContainsFunc(caveats, isInDoubt) {
		return caveats
	}
	var weighed records.Caveats
	for _, c := range caveats {
		if doubted := c; isInDoubt(c) {
			doubted.Timing, doubted.Lag, doubted.Span.To = records.Unverified, max(0, -c.Offset), min(c.Span.To, unchecked.To)
			weighed, c.Span.From = weighed.Append(doubted), doubted.Span.To
		}
		weighed = weighed.Append(c)
	}
	return weighed.Joined()
}
