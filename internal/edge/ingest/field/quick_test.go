package field_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestABacklogInAnyOrderMovesAsFarAsItsTwoRunsCanBeToldApart",
		"TestABacklogMovesFromWhereItsClockWasPutRight",
		"TestAChangeAfterAStepBackThatPeriodicSamplesShowHolds",
		"TestAClockIsPutRightThoughEachFlushIsSeveralMessages",
		"TestAClockThatIsAheadGetsAnOffsetAndLosesIt",
		"TestAFastClockThatIsFirstSeenInABacklog",
		"TestALiveSampleDoesNotSpeakForARunThatLiesOnAnother",
		"TestAMovedSampleFollowsItsSensorThroughAnyImport",
		"TestAResendFromBeforeAStepBackCountsOnce",
		"TestAStepBackIsLaidAfterWhatCameBefore",
		"TestChangesFollowTheirGatewaysClockWhenItIsSetBack",
		"TestEverySampleOfAClockThatIsSetBackEndsUpAtItsTrueTime",
		"TestFlushesOfAClockThatStaysFastKeepTheirOffset",
		"TestNoOffsetLeavesTwoChangesReversed",
		"TestNothingFromBeforeAStepBackMovesWithItsMessage",
		"TestSamplesThatFitBothSidesOfAStepBackAreUnverified",
	)
	m.Run()
}
