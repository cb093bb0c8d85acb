package replay

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

func check(rule lang.Source, source Description, fleet *catalog.Catalog) lang.Result {
	if source.OfFleet {
		return checkForExport(rule, source.Catalog, fleet)
	}
	return checkForRecording(rule, source.Catalog, fleet)
}

// checkForExport gives a rule the plan that a farm would run. Among the few turbines and
// sensors that were exported, its words could mean others.
func checkForExport(rule lang.Source, exported, fleet *catalog.Catalog) lang.Result {
	r := rule.Check(fleet, nil)
	if r.Outcome == lang.Stop || hasInputs(exported, r.Plan, fleet) {
		return r
	}
	if own := rule.Check(exported, nil); own.Outcome == lang.Stop {
		return own // It names what is lacking.
	}
	return r
}

// checkForRecording checks a rule against a recording's catalogue. A rule that is written for the
// fleet may also name farms, turbines and streams to save that the recording lacks.
// It runs if the recording has the sensors that it tests, in the fleet's units.
func checkForRecording(rule lang.Source, recorded, fleet *catalog.Catalog) lang.Result {
	own := rule.Check(recorded, nil)
	if own.Outcome != lang.Stop {
		return own
	}
	r := rule.Check(fleet, nil)
	if r.Outcome == lang.Stop || !hasInputs(recorded, r.Plan, fleet) {
		return own
	}
	for i := range r.Plan.Steps {
		switch curves := r.Plan.Steps[i].Curves; {
		case len(curves) == 1:
			curves[0].Turbines = nil
		case len(curves) > 1:
			own.Message = "A recording doesn't say which model's power curve applies. Add 'only model' and its name to the rule."
			own.Problem.Message = own.Message
			return own
		}
	}
	r.Plan.Turbines = nil
	r.Plan.AllowForRates(recorded)
	return r
}

// hasInputs reports whether a source's catalogue has the sensors that a plan for the fleet tests, in the same units.
func hasInputs(source *catalog.Catalog, p *plan.Plan, fleet *catalog.Catalog) bool {
	needs := [][]plan.Sensors{p.Read}
	for _, g := range p.While {
		needs = append(needs, g.Sensors)
	}
	for _, s := range p.Steps {
		if s.Other != nil {
			needs = append(needs, s.Other)
		}
	}
	for _, list := range needs {
		list = slices.DeleteFunc(slices.Clone(list), func(s plan.Sensors) bool { return !slices.Contains(source.InUse(), s.Kind) })
		if len(list) == 0 || slices.ContainsFunc(list, func(s plan.Sensors) bool {
			k := &source.Kinds[s.Kind]
			return k.Unit != fleet.Kinds[s.Kind].Unit || s.Only != nil && s.Only[len(s.Only)-1] >= k.Count
		}) {
			return false
		}
	}
	return true
}
