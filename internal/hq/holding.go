package hq

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

// suitOldFarms gives the earlier arithmetic to each rule that a farm which is not upgraded must run.
// That farm would otherwise lose the rule.
func (h *HQ) suitOldFarms(changes []web.RuleChange, cat *catalog.Catalog) []web.RuleChange {
	changes = slices.Clone(changes)
	for farm, record := range h.view().farms {
		if record.Release == 0 || record.Release >= records.Release {
			continue
		}
		for i := range changes {
			if plan := &changes[i].Rule.Plan; plan.Holds() && len(plan.Watched(cat, farm)) > 0 {
				plan.StopHolding()
			}
		}
	}
	return changes
}
