package rules

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// checkOfRunning is checkOf for a rule in force. Farms run the plan that was stored, which an earlier release may have read otherwise.
func checkOfRunning(rule *records.Rule, cat *catalog.Catalog, r lang.Result) *api.Check {
	check := checkOf(rule.Text, r)
	switch {
	case r.Plan == nil:
		check.Message = "This rule still runs as an earlier release read it, and this one refuses its text. Reword it. " + check.Message
	case !rule.RunsAs(r.Plan, cat):
		check.Message = "This rule still runs as an earlier release read it. Once headquarters is upgraded, it will mean: " + r.Tidy
		check.Outcome, check.ReadBack = string(lang.Ask), check.Message
	}
	return check
}
