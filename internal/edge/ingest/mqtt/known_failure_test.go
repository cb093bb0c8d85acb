//go:build known

package mqtt

import (
	"strings"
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

// The gateway retains each value, and a pulse begins just as its bridge moves. MQTT 3.1.1 acknowledges both messages.
func TestKnownAnUndeclaredBridgesQueuedPulseIsKept(t *testing.T) {
	withWills(t, func(b *bench) {
		b.will = nil
		b.bridgeMoves()
		b.retain("stop_command", "1", 101)
		b.retain("stop_command", "0", 102)
		if got := b.farm.Marked(stopCommand); !strings.HasPrefix(got, "1") {
			b.Errorf("the pulse is lost: the farm has %q", got)
		}
	})
}
