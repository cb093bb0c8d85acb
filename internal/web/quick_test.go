package web_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestACloseZoomIsTheDownload",
		"TestACrowdSharesOneReadingOfTheList",
		"TestADownloadEndsIfItsMachineFreezes",
		"TestAFarmOfThreeEdgesIsGivenItsRules",
		"TestAGridReportHasEachDipAndTripAndWhatIsMissing",
		"TestALongSensorIsSentInSmallParts",
		"TestAPlotShowsGapsAndReadsOnlyItsOwnStreams",
		"TestAVeryLongGroupIsReadInParts",
		"TestAlertsAsCSV",
		"TestAnEditIsTriedOnVerdicts",
		"TestAnEditThatWasGivenUpOnIsRefusedAfterALaterOne",
		"TestAnExportHasItsTurbinesDayBefore",
		"TestAnExportThatFailsHalfWayIsBrokenOff",
		"TestClientLeavesDeadFrozenAndLaggingMachines",
		"TestDownloadIsWhatWasSentWithItsCauses",
		"TestDownloadThatFailsHalfWayIsNotWhole",
		"TestExportRoutes",
		"TestFarmThatNoLongerHoldsTheSamples",
		"TestLongDownloadsSetTheirMemoryAside",
		"TestNoRouteShowsOrChangesAnotherFarm",
		"TestNoSignInEndsAnotherSession",
		"TestRestatedRowsComeOnce",
		"TestSessions",
		"TestSnapshotIsItsMembersUnion",
		"TestWrongPasswordsAreThrottled",
	)
	m.Run()
}
