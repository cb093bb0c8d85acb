package satlink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestAlertsPassBulk",
		"TestBacklogFindsAnUnseenFadeWithoutDelayingAlerts",
		"TestBulkFillsTheLink",
		"TestBurstsSeldomWaitForASecondTry",
		"TestFollowsALinkThatReordersAndChanges",
		"TestLosingEitherLinkLosesNothing",
		"TestShaperWithAnAllowanceForBursts",
		"TestTheLargestMessageOverRealSockets",
		"TestTheQueueStaysShortForMinutes",
	)
	m.Run()
}
