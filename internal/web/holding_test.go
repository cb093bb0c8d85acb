package web_test

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestAStoredRuleKeepsItsArithmeticUntilItIsSavedAgain(t *testing.T) {
	const sheet, text = "name,component,count,unit,hz,on change\nbearing temp,gearbox,2,°C,10,yes\n", "read bearing temps | rolling max 10s | alert if above 95"
	backend, site := headquarters(t)
	holds := func() bool { return backend.Config().Rules[0].Plan.Holds() }
	must.Get(importSensors(t, site, sheet))
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: text, Confirm: true}))
	must.Get(importSensors(t, site, sheet+"power,grid,1,kW,10,\n"))
	equal(t, "a new rule, after an import", holds(), true)

	backend.With(func(s *webtest.State) { s.Config.Rules[0].Plan.Steps[0].Holds = false }) // As 0.2.0 stored it.
	must.Get(importSensors(t, site, sheet))
	equal(t, "a stored rule, after an import", holds(), false)
	must.Get(site.ChangeRule(t.Context(), rule.ID, api.RuleRequest{Text: text}))
	equal(t, "saved again", holds(), true)
}
