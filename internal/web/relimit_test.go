package web_test

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestANameThatWasMadeFromATextFollowsItsLimit(t *testing.T) {
	site := webtest.Serve(t, webtest.NewBackend(catalog.Reference(1, 1)), web.Options{})
	const text = "read gearbox oil temp | alert if above "
	req := api.ApplyRequest{Confirm: true}
	for _, limit := range []string{"95", "96"} {
		rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: text + limit, Confirm: true}))
		req.Rules = append(req.Rules, api.NamedRule{Name: rule.Name, Version: rule.Version, Text: text + "92"})
	}
	must.Get(site.ApplyRules(t.Context(), req))
	rules := must.Get(get[[]api.Rule](t, site, "/rules"))
	if a, b := rules[0].Name, rules[1].Name; a == b || !strings.Contains(a, "92") || !strings.Contains(b, "92") {
		t.Errorf("they are named %q and %q", a, b)
	}
}

func TestNewNamesThatDifferOnlyInCaseAreToldApart(t *testing.T) {
	site := webtest.Serve(t, webtest.NewBackend(catalog.Reference(1, 1)), web.Options{})
	const text = "read gearbox oil temp | alert if above 95"
	req := api.ApplyRequest{Confirm: true, Rules: []api.NamedRule{{Name: "a", Text: text}, {Name: "b", Text: text}}}
	must.Get(site.ApplyRules(t.Context(), req))
	req.Rules[0].NewName, req.Rules[1].NewName = "Oil", "oil"
	must.Get(site.ApplyRules(t.Context(), req))
	if rules := must.Get(get[[]api.Rule](t, site, "/rules")); rules[0].Name != "Oil" || rules[1].Name != "oil (2)" {
		t.Errorf("they are named %q and %q", rules[0].Name, rules[1].Name)
	}
}
