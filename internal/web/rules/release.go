package rules

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// needRelease refuses rules with steps that some edge of a farm doesn't know yet.
func needRelease(rules []records.Rule, cat *catalog.Catalog, farm int, health *records.Health) error {
	old := slices.IndexFunc(health.Edges, func(e records.EdgeHealth) bool { return e.Release == "" && e.Cores > 0 })
	if old < 0 {
		return nil
	}
	for i := range rules {
		if p := &rules[i].Plan; p.NewStep() != "" && p.Watched(cat, farm) != nil {
			return serve.Conflict("%q needs release 0.4.0, and %s of farm %d runs an earlier one: upgrade it, or leave that farm out of the rule", p.NewStep(), health.Edges[old].Name, farm)
		}
	}
	return nil
}
