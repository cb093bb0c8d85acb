package hq_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestADamagedCauseMakesATruePartialRecord",
		"TestAHundredFarmsReturnAtOnce",
		"TestALinkPagesOnlyIfItStaysLost",
		"TestANewEscalationPagesForALinkThatIsStillLost",
		"TestANewEscalationWaitsFromWhenEachAlertCame",
		"TestANewMachineServesNoPartOfTheTrendsAsTheWhole",
		"TestAPagedAlertIsFollowedUnderAShelf",
		"TestAPartialRecordIsOnTimeAndLaterCompleted",
		"TestAReceiversLastWordIsTheLists",
		"TestARefusedMessageHoldsUpOnlyItsOwnAlerts",
		"TestARestoreGivesNoNumberASecondMeaning",
		"TestAShortFaultRingsForTenMinutesFromItsDelivery",
		"TestAfterAnOutageOnlyWhatNeedsSomebodyPages",
		"TestAlertsWithManyNotesAreStored",
		"TestAnAlertWaitsForTheHoursAndForItsShelfToEnd",
		"TestAnEscalationThatIsReplacedLosesNoAlert",
		"TestAnOldTimeByHandIsPartialUntilTheFarmHasCheckedIt",
		"TestAnOutageAcrossTheEndOfTheHoursPutsAPageOff",
		"TestAnUpgradedMachineIsReadyOnlyOnceTheOthersKnow",
		"TestCutsCrossFarms",
		"TestManyRecordsThatFallDueTogetherAreOnTime",
		"TestNoMachineLeavesWhileAnotherCopiesItsTrends",
		"TestOnlyUnacknowledgedAlertsPageThoughTheLeaderDies",
		"TestPagerDutyHasOneIncidentForAFlood",
		"TestRecordsAgreeWithCheckingFromNothing",
		"TestRemindersOfALostLinkDoNotPileUpInAnOutage",
		"TestStepsThatLookBackAnHourAreSaved",
		"TestTheFarmsLastWordOnAGapCounts",
		"TestTheLeaderDiesAtAnyMoment",
	)
	m.Run()
}
