package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

// The quick tier has every planted forgery, and a few stories in which machines, links and sources fail.
func TestMain(m *testing.M) {
	quick.Only(
		"TestChecks.*",
		"TestSampleThatIsHarmedOnItsWayIsCaught",
		"TestStormInABlackout",
		"TestSuppressedMarkerSpoilsOnlyItsDescendants",
	)
	m.Run()
}
