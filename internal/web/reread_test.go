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
