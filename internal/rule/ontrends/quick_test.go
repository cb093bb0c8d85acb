package ontrends_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestARuleOnTrendsAlertsAsItDoesOnSamples",
		"TestRandomRulesOnTrends",
	)
	m.Run()
}
