package web_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestACloseZoomIsTheDownload",
		"TestADownloadEndsIfItsMachineFreezes",
		"TestAFarmOfThreeEdgesIsGivenItsRules",
		"TestALongSensorIsSentInSmallParts",
		"TestAPlotShowsGapsAndReadsOnlyItsOwnStreams",
		"TestAVeryLongGroupIsReadInParts",
		"TestAnEditIsTriedOnVerdicts",
		"TestAnExportThatFailsHalfWayIsBrokenOff",
		"TestClientLeavesDeadFrozenAndLaggingMachines",
		"TestDownloadIsWhatWasSentWithItsCauses",
		"TestDownloadThatFailsHalfWayIsNotWhole",
		"TestExportRoutes",
		"TestFarmThatNoLongerHoldsTheSamples",
		"TestLongDownloadsSetTheirMemoryAside",
		"TestRestatedRowsComeOnce",
		"TestSnapshotIsItsMembersUnion",
	)
	m.Run()
}
