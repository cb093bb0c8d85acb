package mqtt

import (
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
}

func (b *bench) retain(tag string, values ...string) {
	for _, value := range values {
		time.Sleep(time.Millisecond)
		b.deliver(packet{topic: "windsnap/1/" + tag, payload: []byte(value), retain: true})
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
		for range 2 {
			b.retain("power", "120")
			b.retain("stop_command", "1")
			b.retain("heartbeat", "1")
			b.bridgeMoves()
		}
		for _, e := range b.farm.Entries(1) {
			if age := (b.connected - e.Span.To).Seconds(); age < 100 {
				t.Errorf("an entry is %v s old", age)
			}
		}
		b.retain("power", "120")
		time.Sleep(time.Minute)
		b.retain("power", "60")
		b.expectSamples("120, 60; 1")
	})
}

func TestWhatABridgeHadQueuedIsKeptThoughItIsRetained(t *testing.T) {
	withWills(t, func(b *bench) {
		b.bridgeMoves()
		b.retain("stop_command", "1")
		b.expectSamples("; 1")
		b.bridgeMoves()
		b.retain("stop_command", "1")
		b.retain("power", "1", "2", "2")
		b.expectSamples("1, 2, 2; 1, 1")
	})
}

func TestARetainedValueIsNewOnceItsBridgeHasPaused(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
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
		checkValues(t, port.Points(1, windSpeed, 0))
		checkValues(t, port.Points(1, power, 0), 5)
	})
}
