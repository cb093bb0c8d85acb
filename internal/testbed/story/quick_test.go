package story

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestDipsLosesItsLeaderInOneAndFreezesAnEdgeInALaterOne",
		"TestFullSizeMeetsTheStatedConditions",
		"TestHalfOfManyFarmsHaveStormsWhileTheyAreAway",
		"TestRulesRaiseExactlyTheStorysAlerts",
		"TestSizedStoriesConfineTheirEdgesAndHaveCloseRules",
		"TestTheHarsherStoriesMeetTheStatedConditions",
		"TestTheLoadOfOtherSensorsIsFrozen",
	)
	m.Run()
}
