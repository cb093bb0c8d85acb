//go:build known

package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

func TestKnownDataOfALostBirthWithOtherAliasesIsKept(t *testing.T) {
	onBench(t, func(b *bench) {
		b.node("NBIRTH", 0, appendMetric(nil, "wind speed", 1, nowMillis(), 1))
		b.reconnect()
		b.node("NDATA", 1, appendMetric(nil, "", 1, nowMillis(), 2))
		time.Sleep(time.Second)
		b.node("NBIRTH", 0, appendMetric(nil, "power", 1, nowMillis(), 3))
		if n := len(b.farm.Points(1, power, 0)); n != 2 {
			t.Errorf("%d of 2 acknowledged samples are kept", n)
		}
	})
}

func TestKnownAQuietNodesSwitchIsKnownThroughABridgesMove(t *testing.T) {
	onBench(t, func(b *bench) {
		for range 2 {
			b.bridgeMoves()
			b.deliver(packet{topic: "spBv1.0/farm/NBIRTH/T1", qos: 1, payload: wholeMetric("stop command", nowMillis(), 1)})
			b.die(b.session)
		}
		if b.farm.Value(stopCommand, b.connected-sample.Second) == "?" {
			t.Error("the switch is unknown during the move")
		}
	})
}

func TestKnownAQuietNodesMoveThatLosesARoundIsSeen(t *testing.T) {
	onBench(t, func(b *bench) {
		u := newUnasked(b)
		u.connect()
		u.play("fixed")
		u.play("birth")
		u.die(u.session)
		for range 256 {
			u.data(1, 0, true)
		}
		u.connect()
		for range 8 {
			u.publish(u.data(2, 0, false))
			time.Sleep(time.Second)
		}
		if got := b.farm.Value(stopCommand, sample.Now()-sample.Second); got == "0" {
			t.Errorf("the switch keeps its old value")
		}
	})
}
