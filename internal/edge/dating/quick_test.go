package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestADrawnSampleIsAtItsTrueTimeOrPlainlyLate",
		"TestASecondRunThatMatchesByChanceIsNoResend",
		"TestAStepBackInAShuffledBacklogLeavesNoHole",
		"TestAStepBackOfJustTheToleranceHasOneAnswerWhateverIsSettled",
		"TestATwinFillsTheHoleBesideSamplesThatWereUnstacked",
		"TestNoLookMarksARightClocksBacklog",
		"TestNoLookMarksARightClocksBirth",
		"TestNoResendGoesIntoAHoleThatHasBeenFilled",
		"TestOldSamplesBesideOrBetweenLiveFlushesStay",
		"TestSamplesThatWereStatedInAnOutageDoNotCrossItsRuns",
		"TestSettledSamplesStay",
		"TestWhatATakerGuessedMakesNoDifference",
	)
	m.Run()
}
