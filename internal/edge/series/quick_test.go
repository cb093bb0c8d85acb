package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestACarryStandsInForWhatCameBefore",
		"TestAChainGivesWhatAGroupWould",
		"TestAChainWithResendsGivesWhatAGroupWould",
		"TestAFeedKeepsLittleOfABacklogButHearsAllOfIt",
		"TestAFeedKeepsWhatIsUnsure",
		"TestAFeedThatSkipsOldEntriesGivesTheSame",
		"TestALookUnpacksALargeBacklogInParts",
		"TestALullHidesNoValueBeyondItsRange",
		"TestAReadFarBehindItsArrivalsGoesThroughOnlyItsOwn",
		"TestAStillGroupGivesWhatItsSensorsWould",
		"TestAWaveformWithOneTimeIsKeptOnce",
		"TestAbridgedEntriesAreHeardAsWholeOnesAre",
		"TestAnEntryChangesNothingOutsideWhereItIsConfined",
		"TestAnIdleFeedGivesNothing",
		"TestCalmSwitchesAreSeldomLookedAt",
		"TestCarriesKeepWhatIsUnsure",
		"TestDatingChangesNoBacklogBesideLiveSamplesWithoutEvidence",
		"TestEverySampleIsServedAtItsTime",
		"TestFeedEqualsRead",
		"TestNewsIsNeverTooNarrow",
		"TestPartsEqualTheWhole",
		"TestSectionsKeepEveryBit",
	)
	m.Run()
}
