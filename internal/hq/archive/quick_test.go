package archive

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestAPieceIsKnownUnderEveryReleasesKey",
		"TestBackupsInPartsShareWhatHasNotChanged",
		"TestFaults",
		"TestIndexesThatAreDamagedInDifferentKeysMendOneAnother",
		"TestIndexesThatAreDamagedInTheSameKeysAskForABackup",
		"TestMachinesWhoseHashesDifferStandInForEachOther",
		"TestMachinesWhoseOffsetsDifferStandInForEachOther",
		"TestOtherDataInAPiecesPlaceIsNeverPassedOn",
		"TestTheBallastMakesRoomToWriteTheLogAnew",
	)
	m.Run()
}
