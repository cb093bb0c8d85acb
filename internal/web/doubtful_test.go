package web_test

import (
	"context"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// allAt60 is a farm of six turbines, on which every sensor reads 60.
type allAt60 struct{ *webtest.Backend }

func (allAt60) Readings(_ context.Context, kinds []sample.KindID) map[assemble.Place][]float64 {
	values := map[assemble.Place][]float64{}
	for i := range 6 * len(kinds) {
		values[assemble.Place{Farm: 1, Group: sample.Group{Turbine: 1 + i%6, Kind: kinds[i/6]}}] = []float64{60}
	}
	return values
}

func TestEveryWayToSaveARuleAsksIfItWouldAlertEverywhere(t *testing.T) {
	const slip, question = "read gearbox oil temp | alert if above 59", "6 of 6 turbines right now"
	b := webtest.NewBackend(catalog.Reference(1, 6))
	site, ctx := webtest.Serve(t, b, web.Options{Backend: allAt60{b}}), t.Context()
	rule := must.Get(site.AddRule(ctx, api.RuleRequest{Text: "read gearbox oil temp | alert if above 95"}))
	file := api.ApplyRequest{Rules: []api.NamedRule{{Name: "Bearings", Text: hot}, {Name: "Oil", Text: slip}}}
	refused(t, errOf(site.AddRule(ctx, api.RuleRequest{Text: slip})), api.CodeNeedsConfirm, question)
	refused(t, errOf(site.ChangeRule(ctx, rule.ID, api.RuleRequest{Text: slip})), api.CodeNeedsConfirm, question)
	refused(t, errOf(site.ApplyRules(ctx, file)), api.CodeNeedsConfirm, question)

	must.Get(site.ApplyRules(ctx, api.ApplyRequest{Rules: file.Rules, Confirm: true}))
	equal(t, "the rules that the same file then leaves alone", must.Get(site.ApplyRules(ctx, file)).Unchanged, 2)
}
