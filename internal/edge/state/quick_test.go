package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestADelayIsAmbiguousOnlyBesideAnotherLag",
		"TestAnAlertIsNotRepeatedAfterTwentyThousandLaterOnes",
		"TestLateInputFromBeforeAForgottenAlertIsDeclaredUnjudged",
		"TestNoCommandStopsTheLedgerWhateverIsImported",
		"TestTurningBackStopsNoLedger",
	)
	m.Run()
}
