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

func TestKnownDataAfterALostBirthIsNotAnotherSensors(t *testing.T) {
	onBench(t, func(b *bench) {
		b.node("NBIRTH", 50, appendMetric(nil, "power", 1, nowMillis(), 1))
		for seq := range int64(2) { // A lost birth has given that alias to the wind.
			time.Sleep(6 * time.Second)
			b.node("NDATA", 1+seq, appendMetric(nil, "", 1, nowMillis(), 2))
		}
		if n := len(b.farm.Points(1, power, 0)); n != 1 {
			t.Errorf("%d of the wind's samples are kept as power", n-1)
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

func TestKnownAReplayUndoesNoLaterChangeOfAnotherTopic(t *testing.T) {
	withWills(t, func(b *bench) {
		start := func(value string) {
			b.bridgeMoves()
			b.deliver(packet{topic: "windsnap/1", payload: []byte(`{"stop_command":` + value + `}`), retain: true, qos: 1, id: 101})
			time.Sleep(time.Second)
		}
		start("1")
		b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("0")})
		start("1")
		b.retain("power", "5", 102, 103)
		start("2")
		b.expectSamples("5, 5; 1, 0, 2")
	})
}

func TestKnownARepeatThatABridgeHadQueuedIsKept(t *testing.T) {
	withWills(t, func(b *bench) {
		b.bridgeMoves()
		b.retain("power", "5", 101)
		b.bridgeMoves()
		b.retain("power", "5", 101, 91, 92) // The gateway has sent 91 during the move, and died.
		if len(b.farm.Points(1, power, 0)) < 2 {
			t.Error("an acknowledged sample is dropped")
		}
	})
}

func TestKnownADeadGatewaysSwitchIsSilentThoughAnotherTakesOverItsSigns(t *testing.T) {
	onBench(t, func(b *bench) {
		b.expectKnownWhile(true, b.gatewayOf("a", "json"))
		b.who.Name = "b"
		b.expectKnownWhile(false, b.session)
	})
}
