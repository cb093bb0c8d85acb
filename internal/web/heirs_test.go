package web_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestAWebhookFollowsARuleThatIsRenamedOrPutBack(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(1, 1))
	site := webtest.Serve(t, backend, web.Options{})
	apply := func(rules ...api.NamedRule) {
		must.Get(site.ApplyRules(t.Context(), api.ApplyRequest{Rules: rules, Prune: true, Confirm: true}))
	}
	renamed, other := api.NamedRule{Name: "hotter", Text: "read nacelle temp | alert if above 71"}, api.NamedRule{Name: "gale", Text: "read wind speed | alert if above 30"}
	apply(api.NamedRule{Name: "hot", Text: "read nacelle temp | alert if above 70"})
	must.Get(site.AddWebhook(t.Context(), api.Webhook{URL: "https://example.invalid/", HookFilter: api.HookFilter{Rules: []int{1}}}))
	apply(renamed, other)
	apply(other)
	apply(renamed, other)
	if got := backend.Policy().Webhooks[0].Rules; !slices.Equal(got, []int{1, 2, 4}) {
		t.Errorf("it has the rules %v", got)
	}
}

func TestAWebhookFollowsARuleWhoseHeirWasAddedFirst(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(1, 1))
	site := webtest.Serve(t, backend, web.Options{})
	must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: "hot", Text: "read nacelle temp | alert if above 70", Confirm: true}))
	must.Get(site.AddWebhook(t.Context(), api.Webhook{URL: "https://example.invalid/", HookFilter: api.HookFilter{Rules: []int{1}}}))
	rules := []api.NamedRule{
		{Name: "hotter", Text: "read nacelle temp | alert if above 71"},
		{Name: "warm", Text: "read nacelle temp | warn if above 50"},
		{Name: "gale", Text: "read wind speed | alert if above 30"},
	}
	for _, prune := range []bool{false, true} {
		must.Get(site.ApplyRules(t.Context(), api.ApplyRequest{Rules: rules, Prune: prune, Confirm: true}))
	}
	if got := backend.Policy().Webhooks[0].Rules; !slices.Equal(got, []int{1, 2}) {
		t.Errorf("it has the rules %v", got)
	}
}
