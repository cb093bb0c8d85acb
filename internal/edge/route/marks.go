package route

import (
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// findMarks returns those of each report-on-change kind.
func (t *Table) findMarks() map[sample.KindID]series.Marks {
	all := map[sample.KindID]series.Marks{}
	for i := range t.Catalog.Kinds {
		kind := &t.Catalog.Kinds[i]
		if !kind.OnChange {
			continue
		}
		marks, after := series.Marks{}, -sample.Forever
		for _, was := range t.Imports {
			if earlier, changed := was.Marks[kind.ID]; changed {
				marks, after = marks.Then(after, earlier), was.At
			}
		}
		all[kind.ID] = marks.Then(after, kind.Marking())
	}
	return all
}
