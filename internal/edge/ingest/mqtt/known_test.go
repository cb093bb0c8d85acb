//go:build known

package mqtt

import (
	"testing"
	"time"
)

// These are expected to fail: see known/README.md.

func TestKnownAChangeThatComesAsAnEdgeWakesKeepsItsPlace(t *testing.T) {
	onBench(t, func(b *bench) {
		frozen := b.freeze()
		frozen.inputs.Stalls.UnreadSince()
		second := nowMillis() - 100
		time.Sleep(50 * time.Millisecond)
		b.deliver(change(second, 1))
		time.Sleep(50 * time.Millisecond)
		b.session = frozen
		b.deliver(change(second, 0))
		if b.lastValue() != 0 {
			t.Error("the earlier change holds")
		}
	})
}

func TestKnownAWillWhoseCloseIsDelayedGivesWayToAnotherClientID(t *testing.T) {
	withWills(t, func(b *bench) {
		b.deliver(change(nowMillis(), 1))
		left := b.session
		b.comeBack(100 * time.Millisecond)
		b.hello.clientID = "another"
		b.deliver(change(nowMillis(), 1))
		b.die(left)
		if b.lastValue() != 1 {
			t.Error("the old will holds")
		}
	})
}
