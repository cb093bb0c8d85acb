package web_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode/utf16"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestSpotsCountAsABrowserDoes(t *testing.T) {
	_, site := headquarters(t)
	text := "# 🔥 °C\nread gearbox bearing temp | alert if above warm"
	units := utf16.Encode([]rune(text))
	check := must.Get(site.CheckRule(t.Context(), api.CheckRequest{Text: text, Cursor: new(len(utf16.Encode([]rune("# 🔥 °C\nread gearbox bea"))))}))
	equal(t, "outcome", check.Outcome, api.Stop)
	equal(t, "spot", string(utf16.Decode(units[check.Spot.Start:check.Spot.End])), "warm")
	first := check.Completions[0]
	equal(t, "completes", string(utf16.Decode(units[first.Start:first.End])), "gearbox bearing temp")
	equal(t, first.Text, strings.HasPrefix(first.Text, "gearbox bearing"), true)
}

func TestRuleLife(t *testing.T) {
	_, site := headquarters(t)
	ctx := t.Context()
	refused(t, errOf(site.AddRule(ctx, api.RuleRequest{Text: "read nonsense | alert if above 1", Confirm: true})), api.CodeRuleRefused, "nonsense")
	doubtful := api.RuleRequest{Text: "read gearbox bearing temp | alert if above 950"}
	refused(t, errOf(site.AddRule(ctx, doubtful)), api.CodeNeedsConfirm, "950")
	equal(t, "rules after refusals", len(must.Get(site.Rules(ctx))), 0)

	doubtful.Confirm = true
	rule := must.Get(site.AddRule(ctx, doubtful))
	equal(t, "the same again", must.Get(site.AddRule(ctx, doubtful)).ID, rule.ID)
	changed := must.Get(site.ChangeRule(ctx, rule.ID, api.RuleRequest{Text: hot, Version: 1}))
	equal(t, "a made-up name follows the text: "+changed.Name, strings.Contains(changed.Name, "950"), false)
	refused(t, errOf(site.ChangeRule(ctx, rule.ID, api.RuleRequest{Name: "Hot", Version: 1})), api.CodeConflict, "now at version 2")
	equal(t, "undo", must.Get(site.UndoRule(ctx, rule.ID)).Text, doubtful.Text)
	equal(t, "trial", must.Get(site.ChangeRule(ctx, rule.ID, api.RuleRequest{Name: "Hot", Trial: new(true)})).Trial, true)
	refused(t, errOf(site.AddRule(ctx, api.RuleRequest{Name: "hot", Text: hot})), api.CodeConflict, "already named")

	equal(t, "remove", site.RemoveRule(ctx, rule.ID), nil)
	refused(t, errOf(site.Rule(ctx, rule.ID)), api.CodeNotFound, "in force")
	equal(t, "an id is not reused", must.Get(site.AddRule(ctx, api.RuleRequest{Text: hot})).ID, rule.ID+1)
	equal(t, "undo the removal", must.Get(site.UndoRule(ctx, rule.ID)).Name, "Hot")
	equal(t, "undo the adding", must.Get(site.UndoRule(ctx, rule.ID+1)).What, model.RuleRemoved)

	var story []string
	for _, change := range must.Get(site.RuleHistory(ctx, rule.ID)) {
		story = append(story, fmt.Sprint(change.Version, " ", change.What, " by ", change.By))
	}
	equal(t, "history", strings.Join(story, ", "),
		"1 added by setup, 2 changed by setup, 3 restored by setup, 4 changed by setup, 5 removed by setup, 6 restored by setup")
}

func TestEditsOnTwoMachinesAllLand(t *testing.T) {
	backend, hq1 := headquarters(t)
	sites := []*webtest.Site{hq1, webtest.Serve(t, backend, web.Options{})}
	var all sync.WaitGroup
	for i := range 20 {
		all.Go(func() {
			must.Get(sites[i%2].AddRule(t.Context(), api.RuleRequest{Name: fmt.Sprint("r", i), Text: hot}))
		})
	}
	all.Wait()
	rules := must.Get(hq1.Rules(t.Context()))
	equal(t, "rules", len(rules), 20)
	equal(t, "last id", rules[19].ID, 20)
}

func TestCoverageCountsWhatNoFarmReports(t *testing.T) {
	backend, site := headquarters(t)
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: hot}))
	backend.With(func(s *webtest.State) {
		status := records.RuleStatus{Rule: rule.ID, Version: 1, Watched: 88, Blind: map[string][]int{"silent": {4, 5}}}
		s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Rules: []records.RuleStatus{status}}}
	})
	coverage := must.Get(site.Rule(t.Context(), rule.ID)).Coverage
	equal(t, "summary", coverage.Summary, "watching 88 of 180 turbines; version 1 not yet reported by farm 2; no link to farm 2")
	equal(t, "blind on farm 2", len(coverage.Farms[1].Blind[0].Turbines), 90)
}

// A farm doesn't say why: an upgrade leaves such a span too.
func TestCoverageGuessesNoReasonForAnUnjudgedSpan(t *testing.T) {
	backend, site := headquarters(t)
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: hot}))
	backend.With(func(s *webtest.State) {
		lately := sample.Spans{{From: sample.Now() - sample.Minute, To: sample.Now()}}
		status := records.RuleStatus{Rule: rule.ID, Version: 1, Watched: 90}
		s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Rules: []records.RuleStatus{status}}, {ID: 2, LinkUp: true, Rules: []records.RuleStatus{status}}}
		s.Fleet.Farms[0].Rules[0].Unjudged = lately
	})
	coverage := must.Get(site.Rule(t.Context(), rule.ID)).Coverage
	equal(t, "summary", coverage.Summary, "watching 180 of 180 turbines; in the last day, some input went unjudged on farm 1")
}

func TestCatalogChangeKeepsEveryRuleWorking(t *testing.T) {
	_, site := headquarters(t)
	ctx := t.Context()
	rule := must.Get(site.AddRule(ctx, api.RuleRequest{Text: hot}))
	equal(t, "the same catalogue", must.Get(site.SetCatalog(ctx, must.Get(site.Catalog(ctx)))).Changed, false)

	lacking := must.Get(site.Catalog(ctx))
	lacking.Models[0].Kinds = slices.Delete(lacking.Models[0].Kinds, 0, 1)
	problems := refused(t, errOf(site.SetCatalog(ctx, lacking)), api.CodeConflict, "would break 1 rule").Problems
	equal(t, problems[0], strings.HasPrefix(problems[0], "rule 1 "), true)

	files := api.CatalogImport{Layout: catalog.Reference(3, 10).LayoutSheet(), DryRun: true}
	equal(t, "dry run", must.Get(site.ImportCatalog(ctx, files)).Turbines, 30)
	equal(t, "farms after a dry run", len(must.Get(site.Catalog(ctx)).Farms), 2)
	files.DryRun = false
	change := must.Get(site.ImportCatalog(ctx, files))
	now := must.Get(site.Rule(ctx, rule.ID))
	equal(t, "rule", [3]int{now.Version, now.Catalog, now.Coverage.Turbines}, [3]int{2, change.Version, 30})

	files.Layout = []byte("farm,turbine\n1,one too many\n")
	equal(t, "faults by row", len(refused(t, errOf(site.ImportCatalog(ctx, files)), api.CodeBadRequest, "can't be used").Problems) > 0, true)
}
