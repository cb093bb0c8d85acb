package stage_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestABandPassesItsOwnFrequenciesOnly",
		"TestAGaugeBoundsEveryOutput",
		"TestARunningTaskDoesNotAllocate",
		"TestATaskGivesNoEventWhileItIsQuiet",
		"TestATaskThatRestsGivesTheSameEventsCoverageAndBits",
		"TestAValueThatReportsOnChangeAlertsAsIfItWereSampledFast",
		"TestCodesAndCountersSurviveRestartsAndBatching",
		"TestEstimateIsNearWhatTasksHold",
		"TestFramesGiveTheSameEventsAndBitsAsRuns",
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
