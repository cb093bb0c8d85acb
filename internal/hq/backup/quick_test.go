package backup

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestBackupsHoldTrendsAndCopyEachPartOnce",
		"TestMachinesTakeTurnsAndSayWhenBackupsFail",
		"TestOldBackupsGoAndTheRestStayWhole",
	)
	m.Run()
}
