package web_test

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestTheFleetSaysWhichFarmsNoRuleCovers(t *testing.T) {
	site := webtest.Serve(t, webtest.NewBackend(catalog.Reference(2, 1)), web.Options{})
	uncovered := func() string {
		farms := must.Get(site.Fleet(t.Context())).Farms
		return fmt.Sprint(farms[0].NoRule, farms[1].NoRule)
	}
	equal(t, "with no rules", uncovered(), "true true")
	must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox oil temp | alert if above 95 | only farm 1", Confirm: true}))
	must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox oil temp | alert if above 96", Trial: new(true), Confirm: true}))
	equal(t, "with one of farm 1, and one on trial", uncovered(), "false true")
}
