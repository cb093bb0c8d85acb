package replay

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

// Check checks a rule against a recording's catalogue. A rule that is written for the
// fleet may also name farms, turbines and streams to save that the recording lacks.
// It runs if the recording has the sensors that it tests, in the fleet's units.
func Check(rule lang.Source, recorded, fleet *catalog.Catalog) lang.Result {
	own := rule.Check(recorded, nil)
	if own.Outcome != lang.Stop {
		return own
	}
	r := rule.Check(fleet, nil)
	if r.Outcome == lang.Stop {
		return own
	}
	needs := [][]plan.Sensors{r.Plan.Read}
	for _, g := range r.Plan.While {
		needs = append(needs, g.Sensors)
	}
	for _, s := range r.Plan.Steps {
		if s.Other != nil {
			needs = append(needs, s.Other)
		}
	}
	for _, list := range needs {
		list = slices.DeleteFunc(slices.Clone(list), func(s plan.Sensors) bool { return !slices.Contains(recorded.InUse(), s.Kind) })
		if len(list) == 0 || slices.ContainsFunc(list, func(s plan.Sensors) bool {
			k := &recorded.Kinds[s.Kind]
			return k.Unit != fleet.Kinds[s.Kind].Unit || s.Only != nil && s.Only[len(s.Only)-1] >= k.Count
		}) {
			return own
		}
	}
	r.Plan.Turbines = nil
	r.Plan.AllowForRates(recorded)
	return r
}
