package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnAlertWithNoCausesIsNeverComplete(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		for _, text := range []string{"read power | group by feeder | alert if below 5", "read power | group by feeder | take highest | alert if below 5"} {
			rule := r.rule(text)
			alert := r.alert(rule, 1, 1, sample.Now()).Alert
			alert.Key, alert.Standing = plan.Key{Feeder: 99}, records.Confirmed
			scope := assemble.NewScope(alert, rule, r.cat)
			f.raise(scope)
			f.awaitVerdict(scope, records.Partial, 1, 5*time.Minute)
			if p := r.picture(r.any(), scope, 1); reasons(p) != "value_mismatch" {
				r.Errorf("the record lacks %+v", p.Missing)
			}
		}
	})
}
