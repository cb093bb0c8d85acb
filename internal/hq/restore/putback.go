package restore

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Edges that are put back from disk images together, or a farm's only one, can't tell that from a restart.
// But headquarters has heard of entries that their logs no longer have.

// NotePutBack takes a farm's health, and reports whether that shows a new time of which it has lost every copy.
func NotePutBack(f *index.Farm, health *records.Health) bool {
	logs := map[string]index.KnownLog{}
	for _, edge := range health.Edges {
		logs[edge.Name] = heard(f.Logs[edge.Name], edge.Log)
	}
	f.Logs = logs
	before := f.PutBack
	names := slices.Sorted(maps.Keys(logs))
	for _, one := range names {
		for _, other := range names {
			both := logs[one].Undone.Clip(logs[other].Undone)
			if (one != other || len(names) == 1) && !both.Empty() && both.To > f.PutBack.To {
				f.PutBack = both
			}
		}
	}
	return f.PutBack != before
}

func heard(l index.KnownLog, said *records.LogHealth) index.KnownLog {
	if said == nil {
		return l
	}
	if said.Born != l.Born { // The farm knows that it is another.
		return index.KnownLog{Born: said.Born, Synced: said.Synced}
	}
	for _, stop := range said.Stops {
		if stop.Has(l.Synced) {
			l.Undone = stop
		}
	}
	if !said.Stops.Meets(sample.Span{From: said.Synced - 1, To: said.Synced}) { // As it can be, once its clock has been set back.
		l.Synced = said.Synced
	}
	return l
}
