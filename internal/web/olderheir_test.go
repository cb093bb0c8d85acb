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

func TestAWebhookPassesToAnOlderRuleThatHasTakenARemovedOnesName(t *testing.T) {
	for name, want := range map[string][]int{"hot": {2, 1}, "warm": {2}} {
		backend := webtest.NewBackend(catalog.Reference(1, 1))
		site := webtest.Serve(t, backend, web.Options{})
		must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: "draft", Text: "read nacelle temp | alert if above 75", Confirm: true}))
		must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: "hot", Text: "read nacelle temp | alert if above 70", Confirm: true}))
		must.Get(site.AddWebhook(t.Context(), api.Webhook{URL: "https://example.invalid/", HookFilter: api.HookFilter{Rules: []int{2}}}))
		must.Get(site.ChangeRule(t.Context(), 2, api.RuleRequest{Name: "hot (old)"}))
		must.Get(site.ChangeRule(t.Context(), 1, api.RuleRequest{Name: name}))
		must.Do(site.RemoveRule(t.Context(), 2))
		if got := backend.Policy().Webhooks[0].Rules; !slices.Equal(got, want) {
			t.Errorf("with the name %s, it has the rules %v, want %v", name, got, want)
		}
	}
}
