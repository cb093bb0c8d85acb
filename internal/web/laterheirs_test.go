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

func TestAWebhookPassesToARuleThatTakesARemovedOnesPlaceInSteps(t *testing.T) {
	const old, better = "read nacelle temp | alert if above 70", "read nacelle temp | alert if above 75"
	type step struct {
		rule       int // Zero adds one. With no name or text, it is removed.
		name, text string
	}
	for name, c := range map[string]struct {
		steps []step
		want  []int
	}{
		"it takes the name":        {[]step{{0, "draft", better}, {rule: 1}, {2, "Hot", ""}}, []int{1, 2}},
		"it takes the text":        {[]step{{0, "draft", better}, {rule: 1}, {2, "", old}}, []int{1, 2}},
		"it had the text":          {[]step{{0, "draft", old}, {rule: 1}}, []int{1, 2}},
		"the old one made way":     {[]step{{1, "hot (old)", ""}, {0, "hot", better}, {rule: 1}}, []int{1, 2}},
		"it takes an earlier name": {[]step{{1, "hot (old)", ""}, {0, "draft", better}, {rule: 1}, {2, "hot", ""}}, []int{1, 2}},
		"it is another":            {[]step{{0, "draft", better}, {rule: 1}, {2, "warm", ""}}, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			backend := webtest.NewBackend(catalog.Reference(1, 1))
			site := webtest.Serve(t, backend, web.Options{})
			must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: "hot", Text: old, Confirm: true}))
			must.Get(site.AddWebhook(t.Context(), api.Webhook{URL: "https://example.invalid/", HookFilter: api.HookFilter{Rules: []int{1}}}))
			for _, s := range c.steps {
				switch req := (api.RuleRequest{Name: s.name, Text: s.text, Confirm: true}); {
				case s.rule == 0:
					must.Get(site.AddRule(t.Context(), req))
				case s.name+s.text == "":
					equal(t, "the removal", site.RemoveRule(t.Context(), s.rule), nil)
				default:
					must.Get(site.ChangeRule(t.Context(), s.rule, req))
				}
			}
			if got := backend.Policy().Webhooks[0].Rules; !slices.Equal(got, c.want) {
				t.Errorf("it has the rules %v, want %v", got, c.want)
			}
		})
	}
}
