package cli

import (
	"testing"

	"github.com/windsnap/windsnap/api"
)

func TestAFarmThatNoRuleCoversIsNotShownAsAlerting(t *testing.T) {
	for want, farm := range map[string]api.Farm{
		"yes":               {Alerting: api.AlertingYes},
		"NO RULE covers it": {Alerting: api.AlertingYes, NoRule: true},
		"unknown":           {Alerting: api.AlertingUnknown, NoRule: true},
	} {
		if got := alertingOf(&farm); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
