package satlink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestALongerPathIsNotAQueue",
		"TestASlowReaderHoldsBackAllButUrgent",
		"TestAlertsPassBulk",
		"TestBacklogFindsAnUnseenFadeWithoutDelayingAlerts",
		"TestBulkFillsBothLinks",
		"TestBulkFillsTheLink",
		"TestBurstsSeldomWaitForASecondTry",
		"TestConnectsInOneRoundTripDespiteLoss",
		"TestEachMessageArrivesOnceOnAnUglyLink",
		"TestFollowsAFadeAndTheRecovery",
		"TestFollowsALinkThatReordersAndChanges",
		"TestLosingEitherLinkLosesNothing",
		"TestLossInBursts",
		"TestOneSocketServesAHundredFarms",
		"TestShaperWithAnAllowanceForBursts",
		"TestSharesWithSteadyTraffic",
		"TestSlots",
		"TestSurvivesLossShortOutagesAndDeepFades",
		"TestTheLargestMessageOverRealSockets",
		"TestTheQueueStaysShortForMinutes",
	)
	m.Run()
}
