package hq_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestAnAlertThatIsAnnouncedIsAlsoSaidToBeSaved(t *testing.T) {
	both := []string{api.HookAlertRaised, api.HookSnapshotSaved}
	for _, story := range [][]string{
		{"raise", "shelve", "save", "unshelve"},
		{"raise", "save", "shelve", "unshelve"},
		{"shelve", "raise", "unshelve", "save"},
		{"shelve", "raise", "save", "quiet", "unshelve"},
		{"shelve", "raise", "save", "quiet", "unshelve", "shelve", "unshelve"},
	} {
		t.Run(strings.Join(story, ","), func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				c := &receiver{TB: r, open: true}
				r.hooks = c
				r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, Webhooks: []model.Webhook{{ID: "1", URL: "https://good.example/", Secret: "secret", Events: both}}}))
				rule, f := r.rule(oilRule), r.connected(1)
				scope := r.alert(rule, 1, 1, sample.Now())
				heard := func(want ...string) {
					var got []string
					c.locked(func() {
						for _, body := range c.accepted {
							var d api.Delivery
							r.check(json.Unmarshal(body, &d))
							got = append(got, d.Event)
						}
					})
					if !slices.Equal(got, want) {
						r.Errorf("the webhook heard %v, want %v", got, want)
					}
				}
				shelve := func(until sample.Time) {
					r.check(r.any().Shelve(r.Context(), records.Shelf{ID: "crew", Farm: 1, Turbine: 1, Until: until, Changed: sample.Now()}))
				}
				steps := map[string]func(){
					"raise":    func() { f.raise(scope) },
					"shelve":   func() { shelve(sample.Forever) },
					"unshelve": func() { shelve(sample.Now()) },
					"quiet":    func() { heard() },
					"save": func() {
						f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
						f.awaitVerdict(scope, records.Complete, 1, promptly)
					},
				}
				for _, step := range story {
					steps[step]()
					f.wait(15 * time.Second)
				}
				heard(both...)
			})
		})
	}
}
