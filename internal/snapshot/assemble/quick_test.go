package assemble_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestALossAtTheEdgeOfIrregularTimes",
		"TestALoweredRateInShortPiecesIsNoSilence",
		"TestEverySampleLostBesideAGapIsListed",
		"TestEverySingleLossIsCaught",
		"TestOnlyAGapThatBearsOnTheValueKeepsItFromBeingChecked",
		"TestRulesOfEveryShapeComplete",
		"TestSamplesThatWereHeldUpAreNoLoss",
		"TestTheHighestEditionCountsAndRevisionsStay",
		"TestUnnumberedSamplesAreCheckedBySpacing",
	)
	m.Run()
}
