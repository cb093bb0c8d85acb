package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestACatchUpThatIsWaitingGoesFirstOnceItsSamplesLeaveTheLimits",
		"TestALimitCatchesUpBeforeRulesThatLookFarBack",
		"TestAStormReadsItsCausesOnce",
		"TestAStormsSealsGoOnceAndInSmallEntries",
		"TestAfterABacklogATaskThatWillAlertGoesFirst",
		"TestAfterAFailoverATaskThatWillAlertGoesFirst",
		"TestAnAlertIsFoundWhileTheRestOfItsBacklogIsStillComing",
		"TestMarkersAreTakenInWithoutTheLedgersLock",
		"TestRulesWithWindowsAndTapesTakeTheMemoryThatAdmissionAllowsFor",
		"TestWhateverGoesWrongAtRestTheAlertsEndAsInACalmRun",
		"TestWhateverGoesWrongTheAlertsEndAsInACalmRun",
		"TestWhateverIsImportedTheAlertsEndAsInACalmRunOfEachVersion",
		"TestWhateverIsLostEachAlertIsDecidedAndEnds",
	)
	m.Run()
}
