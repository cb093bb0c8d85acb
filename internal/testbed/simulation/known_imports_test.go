//go:build known

package simulation

import (
	"fmt"
	"testing"
)

// This is expected to fail: see known/README.md.

func TestKnownAnImportLeavesNoGapInASwitchThatEdgesRead(t *testing.T) {
	for _, seed := range []uint64{11, 107, 146, 171} {
		t.Run(fmt.Sprint(firstOfImports+seed), func(t *testing.T) { playReadingWithImports(t, firstOfImports+seed, false) })
	}
}
