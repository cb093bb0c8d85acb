package web

import (
	"bytes"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func sameCondition(a, b *plan.Plan) bool {
	return bytes.Equal(records.Marshal(&a.Condition), records.Marshal(&b.Condition))
}

// checkOfRunning is checkOf for a rule in force. Farms run the plan that was stored, which an earlier release may have read otherwise.
func checkOfRunning(rule *records.Rule, r lang.Result) *api.Check {
	check := checkOf(rule.Text, r)
	if r.Plan != nil && !sameCondition(r.Plan, &rule.Plan) {
		check.Message = "This rule still runs as an earlier release read it, which is not how this one does. Save it again to have it mean: " + r.Tidy
		check.Outcome, check.ReadBack = string(lang.Ask), check.Message
	}
	return check
}
