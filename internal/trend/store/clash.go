package store

import (
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/trend"
)

// An edge that was away, or is from a disk image, may make a row of its part of a period, long after the whole one was made.

// choose returns the row that counts in place of two, and tells of a clash.
func (s *Store) choose(cell trend.Cell, later, earlier trend.Encoded) trend.Encoded {
	if !later.Label().Replaces(earlier.Label()) {
		later, earlier = earlier, later
	}
	if s.Clash == nil {
		return later
	}
	var counts, other trend.Row
	later.Decode(cell, &counts)
	earlier.Decode(cell, &other)
	isBare := counts.Events == nil && other.Events != nil // A machine that doesn't know of events has revised it.
	if counts.Base == other.Version && !isBare || counts.SaysTheSame(&other) {
		return later
	}
	isNews := !counts.Knows(other.Version)
	hasChanged := (isNews || isBare) && takeEvents(&counts, &other)
	hasChanged = isNews && takeFuller(&counts, &other) || hasChanged
	if hasChanged || counts.Base < other.Version {
		s.Clash(counts.Group, counts.Period)
	}
	if !hasChanged {
		return later
	}
	// Every machine makes the same of the two. It keeps its base, so that its maker sees a clash too.
	counts.Join(&other)
	return must.Get(trend.Split(nil, counts.Append(nil)))[0]
}

// takeFuller gives a row another's measured values, where those are of more samples, and its imported ones, where the row has none.
// It reports whether it took any.
func takeFuller(row, other *trend.Row) (hasChanged bool) {
	for sensor, stat := range other.Stats {
		if own := row.Stat(sensor); stat.Count > 0 && (own.Count == 0 || !stat.Imported && (own.Imported || stat.Count > own.Count)) {
			for len(row.Stats) <= sensor {
				row.Stats = append(row.Stats, trend.Stat{})
			}
			row.Stats[sensor], hasChanged = stat, true
		}
	}
	return hasChanged
}
