package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestADrawnSampleIsAtItsTrueTimeOrPlainlyLate",
		"TestNoLookMarksARightClocksBacklog",
		"TestOldSamplesBesideOrBetweenLiveFlushesStay",
		"TestSettledSamplesStay",
		"TestWhatATakerGuessedMakesNoDifference",
	)
	m.Run()
}
