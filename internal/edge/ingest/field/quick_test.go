package field_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestABacklogInAnyOrderMovesAsFarAsItsTwoRunsCanBeToldApart",
		"TestAResendFromBeforeAStepBackCountsOnce",
		"TestChangesFollowTheirGatewaysClockWhenItIsSetBack",
		"TestEverySampleOfAClockThatIsSetBackEndsUpAtItsTrueTime",
		"TestNoOffsetLeavesTwoChangesReversed",
	)
	m.Run()
}
