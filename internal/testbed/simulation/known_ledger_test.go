//go:build known

package simulation

import (
	"fmt"
	"testing"
)

// This is expected to fail: see known/README.md.

func TestKnownANewLedgerBlamesNoDiskThatIsWhole(t *testing.T) {
	for _, edges := range []int{1, 3} {
		t.Run(fmt.Sprint(edges), func(t *testing.T) { wantSwitchAfterNewLedger(t, edges, kill, "") })
	}
}
