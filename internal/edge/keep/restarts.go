package keep

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
)

// Restarts returns the latest times in which this edge's log was closed.
func (k *Keeper) Restarts() sample.Spans { return k.log.Stops() }

// LoneCrashes returns the crashes of an edge whose last commit had no second copy.
func (k *Keeper) LoneCrashes(table *route.Table) sample.Spans {
	if !isLone(table, k.Self) {
		return table.Census.LoneCrashes
	}
	return addLoneCrashes(table, k.log.Crashes())
}

func isLone(table *route.Table, edge string) bool {
	return len(table.View.Edges) == 1 || table.Census.Sole == edge
}

// addLoneCrashes adds a lone edge's crashes to those of the census, but for any from when it had fellows.
// The oldest become one, which still covers every value from before them.
func addLoneCrashes(table *route.Table, crashes sample.Spans) sample.Spans {
	const most = 64
	alone := sample.Span{From: slices.Max(append([]sample.Time{0}, table.Retired...)), To: sample.Forever}
	all := table.Census.LoneCrashes.Union(crashes.Clip(alone))
	if over := len(all) - most; over > 0 {
		return all.Add(all[0].Hull(all[over]))
	}
	return all
}
