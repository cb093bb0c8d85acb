package hq_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestARuleSaysWhichVersionLastChangedItsCondition(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		const hot, hotter = "read nacelle temp | alert if above 70", "read nacelle temp | alert if above 80"
		id := r.rule(hot).ID
		for i, step := range []struct {
			text   string
			origin int
		}{{hot + " | snapshot only power", 1}, {hot, 1}, {hotter, 0}, {hotter, 4}} {
			rule := snapshottest.Rule(r, r.cat, id, step.text)
			rule.Version = i + 2
			r.edit(model.Edit{Rules: []model.RuleChange{{Rule: *rule, What: model.RuleChanged}}})
			if got := r.any().Config().Rules[0].Origin; got != step.origin {
				r.Errorf("version %d has the origin %d, want %d", rule.Version, got, step.origin)
			}
		}
	})
}
