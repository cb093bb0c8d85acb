package mqtt

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without("TestABacklogOfAnySizeIsReadAtItsBirth", "TestAPoolAcrossEdgesStopsAskingForBirths", "TestANodeIsFollowedThroughAPoolInAnyOrder",
		"TestASwitchIsKnownWhileOneOfTwoBridgesLasts")
	m.Run()
}
