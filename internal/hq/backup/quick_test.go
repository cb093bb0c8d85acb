package backup

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestABackupCountsOnceItHasBeenReadBack",
		"TestAPartThatTheBucketHasCutShortIsSentAgain",
		"TestARestoreIsNotFinishedBeforeItsTrendsAre",
		"TestBackupsHoldTrendsAndCopyEachPartOnce",
		"TestMachinesTakeTurnsAndSayWhenBackupsFail",
		"TestNoPartIsDeletedUnlessEveryKeptBackupWasRead",
		"TestOldBackupsGoAndTheRestStayWhole",
		"TestTheBucketBelongsToTheSiteThatTheFarmsGoTo",
		"TestTrendsThatWereDamagedOnceSpoilNoLaterBackup",
	)
	m.Run()
}
