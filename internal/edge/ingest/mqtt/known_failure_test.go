//go:build known

package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestKnownAShortFailureInABacklogThatComesNewestFirstKeepsItsOrder(t *testing.T) {
	for want, isGood := range map[string][2]bool{"0=1 10=1! 12=1": {false, true}, "0=1 12=1!": {true, false}} {
		withWills(t, func(b *bench) {
			b.will = nil
			start, stamp, kepware := sample.Now(), nowMillis(), failureFormats["kepware"]
			b.deliver(kepware(0, stamp, stamp, true))
			time.Sleep(30 * time.Second)
			b.deliver(kepware(0, stamp+12_000, stamp, isGood[1]))
			time.Sleep(10 * time.Millisecond)
			b.deliver(kepware(0, stamp+10_000, stamp, isGood[0]))
			if got := b.farm.Changes(stopCommand, start, 30*sample.Second); got != want {
				b.Errorf("got %q, want %q", got, want)
			}
		})
	}
}
