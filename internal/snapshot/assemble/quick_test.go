package assemble_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestALossAtTheEdgeOfIrregularTimes",
		"TestEverySampleLostBesideAGapIsListed",
		"TestEverySingleLossIsCaught",
		"TestOnlyAGapThatBearsOnTheValueKeepsItFromBeingChecked",
		"TestRulesOfEveryShapeComplete",
	)
	m.Run()
}
