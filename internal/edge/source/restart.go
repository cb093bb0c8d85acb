package source

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Edges that are all put back from disk images can't tell that from a restart, and their last values are then old ones.
// Only headquarters can. Until it has looked, the values from before such a stop are unsure.

// unsureStops adds the crashes of a farm's only edge, which nobody can vouch for: a last commit that its disk
// has dropped is like one that was never synced. It needs the lane's lock.
func (c *channel) unsureStops() (stops []series.Stop) {
	if !c.shape.OnChange {
		return nil
	}
	last, isUnvouched := c.unvouchedStop()
	for _, crash := range c.Keeper.LoneCrashes(c.table) {
		if !isUnvouched || crash.To <= last.From || crash.From >= last.To {
			stops = append(stops, series.Stop{Span: crash, Why: records.EdgeCrashed})
		} else {
			last = last.Hull(crash)
		}
	}
	if isUnvouched {
		stops = append(stops, series.Stop{Span: last, Why: records.FarmRestarted})
		slices.SortFunc(stops, func(a, b series.Stop) int { return cmp.Compare(a.From, b.From) })
	}
	return stops
}

// unvouchedStop returns the last time in which all edges were stopped, if headquarters has yet to look at it.
func (l *lane) unvouchedStop() (_ sample.Span, found bool) {
	if len(l.table.Deaf) == 0 {
		return sample.Span{}, false
	}
	for _, stop := range slices.Backward(l.Keeper.Restarts()) {
		if ofAll := l.table.Deaf.Clip(stop); len(ofAll) > 0 {
			stop = ofAll[len(ofAll)-1]
			return stop, l.vouched <= stop.From
		}
	}
	return sample.Span{}, false
}
