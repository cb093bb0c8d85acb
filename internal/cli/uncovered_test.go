package cli

import (
	"testing"

	"github.com/windsnap/windsnap/api"
)

func TestAFarmThatNoRuleCoversIsNotShownAsAlerting(t *testing.T) {
	for want, farm := range map[string]api.Farm{
		"yes":               {Alerting: api.AlertingYes},
		"NO RULE covers it": {Alerting: api.AlertingYes, NoRule: true},
		"NO RULE covers turbines 2-3; every rule is SHELVED on turbine 1": {Alerting: api.AlertingYes, UncoveredTurbines: []int{2, 3}, ShelvedTurbines: []int{1}},
		"NO RULE that rings is testing turbine 2":                         {Alerting: api.AlertingYes, BlindTurbines: []int{2}},
		"unknown": {Alerting: api.AlertingUnknown, NoRule: true},
	} {
		if got := alertingOf(&farm); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
