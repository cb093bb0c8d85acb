//go:build known

package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

func TestKnownAValueIsKnownWhileAStandbyThatSoonDiesCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		first := sample.Now()
		f.unheard.Store(f.edges["a"])
		f.edges["a"].deaf.Store(true)
		time.Sleep(1500 * time.Millisecond)
		f.edges["b"].mute.Store(true)
		f.checkDoorIsKnown(sample.Span{From: first, To: first + 5*step})
	})
}
