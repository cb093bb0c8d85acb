package series

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// OnTimeAgain returns the arrival by which each sensor whose times went back in some entries had last come on time again, or Forever if one has not, or none went back.
// They had reached some time before those entries. What only follows on from there can't be of a clock that stepped back, however late it comes.
func OnTimeAgain(entries []log.Entry, kinds sample.Kinds, reached sample.Time) (by sample.Time) {
	first := FirstArrivals(entries, kinds, sample.Span{To: sample.Forever})
	byArrival := func(a, b Stamped) int { return cmp.Or(cmp.Compare(first[a], first[b]), cmp.Compare(a.Farm, b.Farm)) }
	// One flush may hold both sides of a step, in either order. So a sample just behind one that was on time has gone back too.
	type progress struct {
		newest, onTime sample.Time
		isBack         bool
	}
	sensors := map[records.SensorID]progress{}
	for _, s := range slices.SortedFunc(maps.Keys(first), byArrival) {
		p := sensors[s.sensor]
		switch p.newest = max(p.newest, reached, s.Farm); {
		case dating.OnTime(first[s]-s.Farm, 0):
			if p.isBack {
				by = first[s]
			}
			p.onTime, p.isBack = max(p.onTime, s.Farm), false
		case s.Farm < max(p.onTime, p.newest-dating.Tolerance):
			p.isBack = true
		}
		sensors[s.sensor] = p
	}
	for _, p := range sensors {
		if p.isBack {
			return sample.Forever
		}
	}
	return cmp.Or(by, sample.Forever)
}
