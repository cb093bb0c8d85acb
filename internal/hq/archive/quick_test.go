package archive

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestBackupsInPartsShareWhatHasNotChanged",
		"TestFaults",
		"TestMachinesWhoseHashesDifferStandInForEachOther",
		"TestMachinesWhoseOffsetsDifferStandInForEachOther",
		"TestOtherDataInAPiecesPlaceIsNeverPassedOn",
	)
	m.Run()
}
