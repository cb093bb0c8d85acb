package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestABacklogThatIsBrokenOffHoldsNothingBack",
		"TestABirthEndsWithTheEdgeThatTookIt",
		"TestAChangeJustBeforeItsLaneMovesStaysInForce",
		"TestANewPrimaryGoesOnWithAStepBack",
		"TestANewPrimaryGoesOnWithAnAdminsOffset",
		"TestASourceWhoseTimesWentBackIsNotCalledSilent",
		"TestASteadyValueGoesToItsSensorsNewIDAndBack",
		"TestAnAdminsZeroMovesAHistoriansSamplesBack",
		"TestAnIDThatComesBackDuringAnOutageHasItsValue",
		"TestNoCarryHidesAChangeWheneverItLands",
		"TestSnapshotsWaitForAMoveThatStopsHalfWay",
		"TestStampsGoBackOnlyInTheOrderOfTheirArrival",
	)
	m.Run()
}
