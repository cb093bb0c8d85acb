package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestAChainGivesWhatAGroupWould",
		"TestAFeedKeepsWhatIsUnsure",
		"TestALookUnpacksALargeBacklogInParts",
		"TestAWaveformWithOneTimeIsKeptOnce",
		"TestFeedEqualsRead",
		"TestNewsIsNeverTooNarrow",
		"TestPartsEqualTheWhole",
	)
	m.Run()
}
