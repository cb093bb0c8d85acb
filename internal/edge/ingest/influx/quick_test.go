package influx

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestAFarmsGatewaysWriteAtOnce",
		"TestAnswers",
		"TestBacklogsWaitTheirTurnAndAreServedWhateverTheirGatewaysPatience",
		"TestTelegrafIsGivenNoReasonToDropABatch",
	)
	m.Run()
}
