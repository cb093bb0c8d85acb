package hq_test

import (
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

// misread stores a rule as an earlier release would have, which took its text for another.
func (r *rig) misread(text, takenFor string) {
	rule := snapshottest.Rule(r, r.cat, r.any().LastRuleID()+1, takenFor)
	rule.Text = text
	if rule.Plan.Holds() {
		rule.Plan.StopHolding()
	}
	r.edit(model.Edit{Rules: []model.RuleChange{{Rule: *rule, What: model.RuleAdded, By: "ada", At: sample.Now()}}})
}

func TestARuleThatAnEarlierReleaseMisreadIsPutRight(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		const hot = "read gearbox oil temp | alert if above 95 for "
		f := r.farm(1)
		f.connect(r.any(), records.Hello{Marks: true})
		f.wait(5 * time.Second)
		r.rule(oilRule)
		r.misread(hot+"2s #30 min", hot+"1802s")
		r.misread(holdingRule, holdingRule)
		r.misread(hot+"10s 20s", hot+"30s")
		f.wait(time.Minute)

		had := r.any().Config().At(1)
		if rules := had.For(2).Rules; len(rules) != 4 || rules[0].Version != 1 || rules[1].Version != 2 || rules[2].Plan.Holds() ||
			rules[1].Plan.Tests[0].For != 2*sample.Second {
			r.Fatalf("release 0.2.0 gets %+v", rules)
		}
		if said := r.problems(); !strings.Contains(said, "some rules (3) run as an earlier release read them") || !strings.Contains(said, "some rules (4)") {
			r.Errorf("before the farm's upgrade, health says %q", said)
		}

		f.running(had)
		f.wait(time.Minute)
		if rules := r.any().Config().At(1).Rules; !rules[2].Plan.Holds() || rules[0].Version != 1 || rules[1].Version != 2 || rules[2].Version != 3 || rules[3].Version != 1 {
			r.Errorf("after the farm's upgrade, the rules are %+v", rules)
		}
		if said := r.problems(); strings.Contains(said, "(3)") || !strings.Contains(said, "refuses their text") {
			r.Errorf("after the farm's upgrade, health says %q", said)
		}
	})
}
