package rules

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// needRelease refuses a rule that somebody saves with a step that some edge of a farm doesn't know yet.
// One that was saved before the farm first connected is kept from it, and holds up no other change.
func needRelease(changes []model.RuleChange, cat *catalog.Catalog, farm int, health *records.Health) error {
	old := slices.IndexFunc(health.Edges, func(e records.EdgeHealth) bool { return e.Release == "" && e.Cores > 0 })
	if old < 0 {
		return nil
	}
	for _, change := range changes {
		if change.What == model.RuleRemoved || change.What == model.RuleRechecked {
			continue
		}
		if p := &change.Rule.Plan; p.NewStep() != "" && p.Watched(cat, farm) != nil {
			return serve.Conflict("%q needs release 0.4.0, and %s of farm %d runs an earlier one: upgrade it, or leave that farm out of the rule", p.NewStep(), health.Edges[old].Name, farm)
		}
	}
	return nil
}
