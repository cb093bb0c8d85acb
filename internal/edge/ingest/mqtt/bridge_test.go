package mqtt

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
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

func (b *bench) declare(retained string) { b.farm.Record.Store(&field.Gateway{Retained: retained}) }

func (b *bench) expectAsked(want bool) {
	b.Helper()
	if health := fmt.Sprint(b.inputs.Questions()); strings.Contains(health, "--retained new or --retained old") != want {
		b.Errorf("health says %s", health)
	}
}

func TestABridgesReplayOfADeadGatewaysValuesIsNoSample(t *testing.T) {
	withWills(t, func(b *bench) {
		b.will = nil
		b.declare(api.RetainedOld)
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
		b.expectAsked(false)
	})
}

// The gateway has sent 91 during the move, and died.
func TestARepeatThatABridgeHadQueuedIsKept(t *testing.T) {
	withWills(t, func(b *bench) {
		b.declare(api.RetainedNew)
		b.bridgeMoves()
		b.retain("power", "5", 101)
		b.bridgeMoves()
		b.retain("power", "5", 101, 91)
		b.expectSamples("5, 5, 5; ")
		b.expectAsked(false)
	})
}

// The gateway retains each value, and a pulse begins just as its bridge moves. MQTT 3.1.1 would acknowledge a refusal.
func TestAnUndeclaredBridgesQueuedPulseIsKept(t *testing.T) {
	withWills(t, func(b *bench) {
		b.will = nil
		b.bridgeMoves()
		b.retain("stop_command", "1", 101)
		b.retain("stop_command", "0", 102)
		b.expectSamples("; 1 not good may_be_replay, 0")
		b.expectAsked(true)
	})
}

// The gateway is dead in one world. In the other, it has sent 91 and 92 during the move.
func TestEveryCopyThatAnUndeclaredBridgeOpensWithIsKeptAndMarked(t *testing.T) {
	withWills(t, func(b *bench) {
		b.will = nil
		b.bridgeMoves()
		b.retain("power", "120", 101, 91)
		b.retain("stop_command", "1", 102, 92)
		b.expectSamples("120 not good may_be_replay, 120 not good may_be_replay; 1 not good may_be_replay, 1 not good may_be_replay")
		b.expectAsked(true)
	})
}

// The second start is a replay in one world, and a restart of the gateway in the other.
func TestARetainedValueUndoesALaterOneUnmarkedOnlyIfItIsDeclaredNew(t *testing.T) {
	for record, want := range map[field.Gateway]string{
		{Retained: api.RetainedOld}: "0, 9, 9; 1, 0",
		{Retained: api.RetainedNew}: "0, 9, 0, 9; 1, 0, 1",
		{IsInherited: true}:         "0, 9, 0 may_be_replay, 9; 1, 0, 1 may_be_replay",
		{}:                          "0, 9, 0 not good may_be_replay, 9; 1, 0, 1 not good may_be_replay",
	} {
		withWills(t, func(b *bench) {
			b.farm.Record.Store(&record)
			b.will = nil
			start := packet{topic: "windsnap/1", payload: []byte(`{"power":0,"stop_command":1}`), retain: true, qos: 1, id: 101}
			b.deliver(start)
			time.Sleep(time.Second)
			b.deliver(packet{topic: "windsnap/1", payload: []byte(`{"power":9,"stop_command":0}`)})
			b.bridgeMoves()
			isRefused := b.deliver(start) > 0
			time.Sleep(2 * time.Second)
			b.deliver(packet{topic: "windsnap/1/power", payload: []byte("9")})
			time.Sleep(time.Second)
			b.deliver(packet{topic: "windsnap/1/heartbeat", payload: []byte("1")})
			b.expectSamples(want)
			b.expectAsked(record.Retained == "")
			if now := b.farm.Value(stopCommand, sample.Now()); isRefused != (record == field.Gateway{}) || now == "?" || strings.Contains(now, "may_be_replay") != (record.Retained == "") {
				b.Errorf("for %+v, refused is %t, and the switch is %s", record, isRefused, now)
			}
		})
	}
}

func connectBridge(t *testing.T, port *ingesttest.Port) *paho.Client {
	c := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(connect(t, port))})
	will := &paho.WillMessage{Topic: "$SYS/broker/connection/site/state", Payload: []byte("0")}
	_, err := c.Connect(t.Context(), &paho.Connect{KeepAlive: 5, Password: []byte(ingesttest.Token), PasswordFlag: true, WillMessage: will})
	must(t, err)
	t.Cleanup(func() { _ = c.Disconnect(&paho.Disconnect{}) })
	return c
}

func TestARetainedValueIsNewOnceItsBridgeHasPaused(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		port.Record.Store(&field.Gateway{Retained: api.RetainedOld})
		c := connectBridge(t, port)
		for _, tag := range []string{"wind_speed", "power"} {
			_, err := c.Publish(t.Context(), &paho.Publish{Topic: "windsnap/1/" + tag, QoS: 1, Retain: true, Payload: []byte("5")})
			must(t, err)
			time.Sleep(2 * time.Second)
		}
		checkValues(t, port.Points(1, windSpeed, 0))
		checkValues(t, port.Points(1, power, 0), 5)
	})
}

func TestAnUndeclaredReplayIsNotHeard(t *testing.T) {
	for _, isInherited := range []bool{false, true} {
		for _, readLate := range []time.Duration{0, time.Second} {
			withWills(t, func(b *bench) {
				b.farm.Record.Store(&field.Gateway{IsInherited: isInherited})
				b.will = nil
				b.deliver(packet{topic: "windsnap/1", payload: []byte(`{"power":9,"stop_command":0}`)})
				b.bridgeMoves()
				moved := sample.Now()
				w, err := b.inputs.NewWrite(protocol, ingesttest.Gateway)
				must(t, err)
				time.Sleep(readLate)
				w.Arrived = sample.Now()
				w.AddRetained(true, func() { decodeJSON(w, 0, "1", []byte(`{"power":9,"stop_command":0}`)) })
				must(t, w.Start(b.Context())())
				for _, kind := range []sample.KindID{power, stopCommand} {
					shape := series.Shape{Kind: kind, Sensors: 1, Period: sample.Second, OnChange: kind == stopCommand}
					stretch := series.Read(b.farm.Entries(1), shape, sample.Span{From: moved - sample.Second, To: moved + 10*sample.Second}, true)
					if len(stretch.Runs) == 0 || len(stretch.Hearings()) > 0 {
						b.Errorf("inherited %t, read %v late: kind %d is heard, or has no sample", isInherited, readLate, kind)
					}
				}
			})
		}
	}
}
