package web_test

import (
	"cmp"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/story"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestAFarmOfThreeEdgesIsGivenItsRules(t *testing.T) {
	for _, name := range []string{"three-edges", "dense"} {
		s := must.Get(story.New(name, story.Options{Seed: 1}))
		backend := webtest.NewBackend(s.Catalog())
		site := webtest.Serve(t, backend, web.Options{})
		equip(backend, s.Edges, s.EdgeCores, int64(cmp.Or(s.EdgeMB, 4<<10))<<20)
		for _, rule := range s.Rules {
			if _, err := site.AddRule(t.Context(), api.RuleRequest{Name: rule.Name, Text: rule.Text, Confirm: true}); err != nil {
				t.Fatalf("%s: %q: %v", name, rule.Name, err)
			}
		}
	}
}
