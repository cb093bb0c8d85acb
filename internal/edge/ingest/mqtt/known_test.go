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
