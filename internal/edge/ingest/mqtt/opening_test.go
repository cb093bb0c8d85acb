package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
)

// busy sends messages that are not retained, under some ids.
func (b *bench) busy(ids ...uint16) {
	for _, id := range ids {
		b.deliver(packet{topic: "windsnap/2/wind_speed", payload: []byte("5"), qos: 1, id: id})
		time.Sleep(200 * time.Millisecond)
	}
}

// The bridge connects with the id 100, and never pauses.
func TestARetainedValueIsNewOnceItsBridgeHasSentALiveOne(t *testing.T) {
	for name, c := range map[string]struct {
		before func(b *bench)
		id     uint16
		want   string
	}{
		"after one that is not retained": {func(b *bench) { b.busy(102) }, 103, "1"},
		"after a topic's second":         {func(b *bench) { b.retain("wind_speed", "5", 102, 103) }, 104, "1"},
		"among the replays":              {func(b *bench) { b.retain("wind_speed", "5", 102) }, 103, ""},
		"behind the queue":               {func(b *bench) { b.busy(98, 99) }, 102, ""},
		"in the queue":                   {func(b *bench) { b.busy(102) }, 99, ""},
		"in a queue whose ids wrap":      {func(b *bench) { b.busy(98, 99, 100, 101, 102) }, 103, ""},
		"after such a queue":             {func(b *bench) { b.busy(99, 100, 101, 102, 98, 99, 102) }, 103, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			withWills(t, func(b *bench) {
				b.declare(api.RetainedOld)
				b.bridgeMoves()
				b.retain("power", "120", 101)
				c.before(b)
				b.retain("stop_command", "1", c.id)
				b.expectSamples("; " + c.want)
			})
		})
	}
}

func TestARetainedValueAtQoS0IsNewIfTheReplaysHadNoneOfItsTopic(t *testing.T) {
	for _, isRetained := range []bool{false, true} {
		withWills(t, func(b *bench) {
			b.declare(api.RetainedOld)
			b.bridgeMoves()
			replay := packet{topic: "windsnap/1/power", payload: []byte("120"), retain: true}
			b.deliver(replay)
			for range 2 {
				b.deliver(packet{topic: "windsnap/2/wind_speed", payload: []byte("5"), retain: isRetained})
			}
			b.deliver(replay) // It had queued this copy.
			b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("1"), retain: true})
			b.expectSamples("; 1")
		})
	}
}
