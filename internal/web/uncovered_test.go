package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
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

func TestTheFleetSaysOnWhichTurbinesNothingCanRing(t *testing.T) {
	site := webtest.Serve(t, webtest.NewBackend(catalog.Reference(2, 3)), web.Options{})
	add := func(text string) int {
		return must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox oil temp | " + text, Confirm: true})).ID
	}
	shelve := func(shelf api.Shelf) string {
		shelf.Reason, shelf.Until = "crew", api.Time(time.Now().Add(2*time.Hour).UnixNano())
		return must.Get(site.Shelve(t.Context(), shelf)).ID
	}
	want := func(when, want string) {
		t.Helper()
		farm := must.Get(site.Fleet(t.Context())).Farms[1]
		equal(t, when, fmt.Sprint(farm.UncoveredTurbines, farm.ShelvedTurbines), want)
	}
	first := add("alert if above 95 | only farm 2 turbine 1")
	want("with a rule of one turbine", "[2 3] []")
	shelve(api.Shelf{Rule: first, From: api.Time(time.Now().Add(time.Hour).UnixNano())})
	shelve(api.Shelf{Rule: first, Farm: 1})
	want("with a later shelf, and another farm's", "[2 3] []")
	shelve(api.Shelf{Rule: first, Farm: 2})
	want("with that rule shelved", "[2 3] [1]")
	second := add("alert if above 96")
	want("with a second rule", "[] []")
	crew := shelve(api.Shelf{Farm: 2, Turbine: 3})
	want("with a turbine shelved", "[] [3]")
	equal(t, "that rule's shelved turbines", fmt.Sprint(must.Get(site.Rule(t.Context(), second)).Coverage.Farms[1].Shelved), "[3]")
	merged := add("group by farm | take highest | alert if above 97")
	want("with a rule that a turbine's shelf doesn't quiet", "[] []")
	shelve(api.Shelf{Rule: merged})
	want("with that one shelved everywhere", "[] [3]")
	must.Do(site.Unshelve(t.Context(), crew))
	want("once the turbine's shelf has ended", "[] []")
}

func TestARuleThatAFarmHasNotTakenCoversNothingThere(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(1, 2))
	site := webtest.Serve(t, backend, web.Options{})
	for _, text := range []string{"alert if above 95 | only turbine 1", "alert if above 96"} {
		must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox oil temp | " + text, Confirm: true}))
	}
	backend.With(func(s *webtest.State) {
		s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Config: 1, Rules: []records.RuleStatus{{Rule: 1, Version: 1}}}}
	})
	equal(t, "the uncovered turbines", fmt.Sprint(must.Get(site.Fleet(t.Context())).Farms[0].UncoveredTurbines), "[2]")
}
