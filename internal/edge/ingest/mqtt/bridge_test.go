package mqtt

import (
	"cmp"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

// bridgeMoves has a bridge connect to another edge, a minute later.
func (b *bench) bridgeMoves() {
	b.comeBack(time.Minute)
	b.will, b.codec.isBridge = nil, true
	b.send(b.session, packet{typ: packets.UNSUBSCRIBE, id: 100, filters: []string{"windsnap/#"}})
}

// retain sends a message under some ids. Those under 100 were queued before the bridge connected.
func (b *bench) retain(tag, value string, ids ...uint16) {
	for _, id := range ids {
		time.Sleep(time.Millisecond)
		b.deliver(packet{topic: "windsnap/1/" + tag, payload: []byte(value), retain: true, qos: 1, id: id})
	}
}

func (b *bench) expectSamples(want string) {
	b.Helper()
	if got := b.farm.Marked(power) + "; " + b.farm.Marked(stopCommand); got != want {
		b.Errorf("the samples are %q, want %q", got, want)
	}
}

func TestABridgesReplayOfADeadGatewaysValuesIsNoSample(t *testing.T) {
	withWills(t, func(b *bench) {
		b.will = nil
		var had int
		for _, dead := range []time.Duration{0, 2 * time.Hour, 0} {
			b.retain("power", "120", 101, 91, 95)
			b.retain("stop_command", "1", 102, 92)
			b.retain("heartbeat", "1", 103, 93)
			if had = cmp.Or(had, len(b.farm.Entries(1))); len(b.farm.Entries(1)) != had {
				t.Errorf("it logs %+v", b.farm.Entries(1)[had:])
			}
			time.Sleep(dead)
			b.bridgeMoves()
		}
		b.retain("power", "120", 101)
		time.Sleep(time.Minute)
		b.retain("power", "60", 102)
		b.expectSamples("120, 120, 120, 60; 1, 1")
	})
}

func TestWhatABridgeHadQueuedIsKeptThoughItIsRetained(t *testing.T) {
	withWills(t, func(b *bench) {
		b.bridgeMoves()
		b.retain("stop_command", "1", 101)
		b.retain("power", "1", 102)
		b.expectSamples("1; 1")
		b.retain("power", "1", 103)
		b.bridgeMoves()
		b.retain("power", "2", 101)
		b.expectSamples("1, 1, 2 may_be_replay; 1")
		b.bridgeMoves()
		b.retain("stop_command", "1", 101)
		b.retain("power", "2", 102, 91, 103)
		b.expectSamples("1, 1, 2 may_be_replay, 2, 2, 2; 1, 1")
	})
}

func TestARetainedValueIsNewOnceItsBridgeHasPaused(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		connect5(t, port, errorsTopic).send("windsnap/1", []byte(`{"wind_speed":5,"power":5}`))
		c := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(connect(t, port))})
		will := &paho.WillMessage{Topic: "$SYS/broker/connection/site/state", Payload: []byte("0")}
		_, err := c.Connect(t.Context(), &paho.Connect{KeepAlive: 30, Password: []byte(ingesttest.Token), PasswordFlag: true, WillMessage: will})
		must(t, err)
		defer func() { _ = c.Disconnect(&paho.Disconnect{}) }()
		for _, tag := range []string{"wind_speed", "power"} {
			_, err = c.Publish(t.Context(), &paho.Publish{Topic: "windsnap/1/" + tag, QoS: 1, Retain: true, Payload: []byte("5")})
			must(t, err)
			time.Sleep(2 * time.Second)
		}
		checkValues(t, port.Points(1, windSpeed, 0), 5)
		checkValues(t, port.Points(1, power, 0), 5, 5)
	})
}

// The second start is a replay in one world, and a restart of the gateway in the other.
func TestARetainedValueThatMayUndoALaterOneIsUnsure(t *testing.T) {
	withWills(t, func(b *bench) {
		for range 2 {
			b.bridgeMoves()
			b.deliver(packet{topic: "windsnap/1", payload: []byte(`{"power":0,"stop_command":1}`), retain: true, qos: 1, id: 101})
			time.Sleep(time.Second)
			b.deliver(packet{topic: "windsnap/1/power", payload: []byte("9")})
			b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("0")})
		}
		b.expectSamples("0, 9, 0 may_be_replay, 9; 1, 0, 1 may_be_replay, 0")
	})
}
