package stage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

func TestRandomRulesThatCountValuesInForce(t *testing.T) {
	tryRandomRules(t, *seeds/4, func(rng *rand.Rand) *plan.Condition {
		for {
			c := randomCondition(rng)
			if len(c.Steps) > 0 && c.Steps[0].Op == plan.Rolling {
				c.Steps[0].Holds = true
				return c
			}
		}
	})
}
