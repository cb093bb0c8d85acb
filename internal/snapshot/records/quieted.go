package records

import "slices"

// Quieted returns those of a farm's turbines on which the shelves keep a rule from ringing.
// A turbine's shelf doesn't quiet an alert that is about its feeder or its farm.
func (shelves Shelves) Quieted(rule *Rule, farm int, turbines []int) (quiet []int) {
	alert, isOfTurbine := Alert{Farm: farm, Rule: rule.ID}, !rule.Plan.MergesTurbines()
	var named []int
	for i := range shelves {
		shelf := &shelves[i]
		if isOfTurbine {
			alert.Key.Turbine = shelf.Turbine
		}
		switch {
		case !shelf.Names(&alert):
		case shelf.Turbine == 0:
			return turbines
		default:
			named = append(named, shelf.Turbine)
		}
	}
	for _, turbine := range turbines {
		if slices.Contains(named, turbine) {
			quiet = append(quiet, turbine)
		}
	}
	return quiet
}
