package stage_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestAGaugeBoundsEveryOutput",
		"TestATaskThatRestsGivesTheSameEventsCoverageAndBits",
		"TestAValueThatReportsOnChangeAlertsAsIfItWereSampledFast",
		"TestCodesAndCountersSurviveRestartsAndBatching",
		"TestEstimateIsNearWhatTasksHold",
		"TestRandomRules",
		"TestRandomRulesOnABandOrACurve",
		"TestRandomRulesOnTheChangeOfAMerge",
		"TestRandomRulesThatCountValuesInForce",
		"TestRandomRulesThatHoldAValueWhichReportsOnChange",
		"TestRandomRulesWithinATimeAfter",
		"TestScripts",
		"TestSplitRulesGiveTheBitsOfOneTask",
	)
	m.Run()
}
