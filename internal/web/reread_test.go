package web_test

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestARuleThatAnEarlierReleaseReadOtherwiseSaysSoUntilItIsSaved(t *testing.T) {
	backend, site := headquarters(t)
	added := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox oil temp | alert if above 95 for 2s #30 min"}))
	backend.Config().Rules[0].Plan.Tests[0].For = 1802 * sample.Second

	check := must.Get(site.Rule(t.Context(), added.ID)).Check
	equal(t, check.Message, check.Outcome == "ask" && strings.Contains(check.Message, "earlier release") && check.ReadBack == check.Message, true)
	saved := must.Get(site.ChangeRule(t.Context(), added.ID, api.RuleRequest{Text: added.Text}))
	equal(t, "version", saved.Version, added.Version+1)
	equal(t, "outcome", must.Get(site.Rule(t.Context(), added.ID)).Check.Outcome, "ok")
}

func TestAnImportSaysThatARulesTextIsRefusedWhateverTheCatalogue(t *testing.T) {
	backend, site := headquarters(t)
	must.Get(importSensors(t, site, gearboxSheet))
	added := must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: "mine", Text: "read gearbox oil temp | alert if above 95 for 30s"}))
	backend.Config().Rules[0].Text = "read gearbox oil temp | alert if above 95 for 10s 20s"

	larger := gearboxSheet + "wind speed,met,1,m/s,1,\n"
	problem := refused(t, errOf(importSensors(t, site, larger)), api.CodeConflict, "1 rule").Problems[0]
	equal(t, problem, strings.HasPrefix(problem, `rule 1 "mine": it still runs as an earlier release read it`), true)

	must.Get(site.ChangeRule(t.Context(), added.ID, api.RuleRequest{Text: added.Text}))
	equal(t, "changed", must.Get(importSensors(t, site, larger)).Changed, true)
}
