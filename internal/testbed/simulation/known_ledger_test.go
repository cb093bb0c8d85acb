//go:build known

package simulation

import "testing"

// This is expected to fail: see known/README.md.

func TestKnownANewLedgerOfSeveralEdgesBlamesNoDiskThatIsWhole(t *testing.T) {
	wantSwitchAfterNewLedger(t, 3, kill, "")
}
