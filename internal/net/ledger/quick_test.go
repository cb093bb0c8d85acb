package ledger

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestALongLogStaysInMemoryOnlyForAMemberThatIsAway",
		"TestFaults",
		"TestFaultsWhileSnapshotsAreEncoded",
	)
	m.Run()
}
