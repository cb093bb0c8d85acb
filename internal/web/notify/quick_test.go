package notify

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestAMailGoesOnAnotherConnectionIfOneNeverGreets",
		"TestAServersVerdictOnATextIsAwaitedAndUnderstood",
		"TestMosquitto.*",
		"TestMailReachesARelayThatIsStrictAndSlow",
	)
	m.Run()
}
