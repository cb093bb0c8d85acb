package direct

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestABacklogIsComparedInSlices",
		"TestAStandbyThatIsLateReadsNoMoreOfTheLogsAndRepeatsNothing",
	)
	m.Run()
}
