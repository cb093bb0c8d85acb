package export

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestARuleForSeveralFarmsIsNotDoubtedAndListsNoOthersTurbines",
		"TestARuleMeansInAnExportWhatItDoesOnTheFarm",
		"TestASensorThatIsNeverRestated",
		"TestAValueThatStandsAfterAGapIsShown",
		"TestExcelGetsNoMoreRowsThanASheetHolds",
		"TestLibreOfficeSeesNumbersAndNoFormula",
		"TestOpen",
		"TestOthersReadParquet",
		"TestPythonReadsCSV",
	)
	m.Run()
}
