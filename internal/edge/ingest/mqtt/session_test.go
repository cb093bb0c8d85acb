package mqtt

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

// wire is a client that writes the standards' bytes itself, to do what a library would not let it.
type wire struct {
	t    *testing.T
	conn *tls.Conn
	in   *bufio.Reader
	// five is what MQTT 5 adds to most packets: the length of no properties.
	five string
}

// hello is a CONNECT packet.
type hello struct {
	version, keepAlive     byte
	id                     string
	willTopic, willPayload string
}

func text(s string) string { return string(binary.BigEndian.AppendUint16(nil, uint16(len(s)))) + s }

func dial(t *testing.T, port *ingesttest.Port, h hello) *wire {
	conn := connect(t, port)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	c := &wire{t: t, conn: conn, in: bufio.NewReader(conn)}
	if h.version == 5 {
		c.five = "\x00"
	}
	flags, will := byte(0xC2), ""
	if h.willTopic != "" {
		flags, will = flags|4, c.five+text(h.willTopic)+text(h.willPayload)
	}
	c.send(0x10, text("MQTT")+string([]byte{h.version, flags, 0, h.keepAlive})+c.five+text(h.id)+will+text("any")+text(ingesttest.Token))
	c.expect("\x20\x00\x00")
	return c
}

func (c *wire) send(first byte, body string) {
	_, err := c.conn.Write(append(binary.AppendUvarint([]byte{first}, uint64(len(body))), body...))
	must(c.t, err)
}

// publish takes a packet id as its two bytes, and none at QoS 0.
func (c *wire) publish(qos byte, id, topic, payload string) {
	c.send(0x30|qos<<1, text(topic)+id+c.five+payload)
}

// expect reads a packet, which must start so once its length is left out.
func (c *wire) expect(start string) {
	c.t.Helper()
	first, err := c.in.ReadByte()
	must(c.t, err)
	size, err := binary.ReadUvarint(c.in)
	must(c.t, err)
	got := make([]byte, 1+size)
	got[0] = first
	_, err = io.ReadFull(c.in, got[1:])
	must(c.t, err)
	if !strings.HasPrefix(string(got), start) {
		c.t.Fatalf("got %q, want %q", got, start)
	}
}

// expectEnd reads to the end of the connection. MQTT 5 gives a reason, unless that is empty.
func (c *wire) expectEnd(reason string) {
	c.t.Helper()
	if c.five != "" && reason != "" {
		c.expect("\xE0" + reason)
	}
	if rest, _ := io.ReadAll(c.in); len(rest) > 0 {
		c.t.Fatalf("%q came before the end", rest)
	}
}

func (c *wire) ping() {
	c.t.Helper()
	c.send(0xC0, "")
	c.expect("\xD0")
}

func inBothVersions(t *testing.T, test func(t *testing.T, port *ingesttest.Port, version byte)) {
	t.Parallel()
	for _, version := range []byte{4, 5} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			onServer(t, func(t *testing.T, port *ingesttest.Port) { test(t, port, version) })
		})
	}
}

func checkValues(t *testing.T, points []sample.Point, want ...float64) {
	t.Helper()
	var got []float64
	for _, p := range points {
		if p.Quality&sample.Restated == 0 {
			got = append(got, p.Value)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestEachFilterGetsItsOwnAnswer(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		c := dial(t, port, hello{version: version})
		c.send(0x82, "\x00\x01"+c.five+text("a")+"\x00"+text("spBv1.0/g/NCMD/T1")+"\x01"+text("+/#")+"\x02"+text("a/#/b")+"\x01"+text("$share/g/a")+"\x01")
		c.expect("\x90\x00\x01" + c.five + "\x00\x01\x02" + map[byte]string{4: "\x80\x80", 5: "\x8F\x9E"}[version])
		c.send(0xA2, "\x00\x02"+c.five+text("a")+text("b"))
		c.expect("\xB0\x00\x02" + map[byte]string{5: "\x00\x00\x11"}[version])
		c.send(0x82, "\x00\x03"+c.five)
		c.expectEnd("\x81")
	})
}

func TestThePrimaryHostIsOnline(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		c := dial(t, port, hello{version: version})
		for topic, payload := range map[string]string{"STATE/scada": "ONLINE", "spBv1.0/STATE/scada": `{"online":true,"timestamp":1`} {
			c.send(0x82, "\x00\x01"+c.five+text(topic)+"\x01")
			c.expect("\x90\x00\x01" + c.five + "\x01")
			c.expect("\x31" + text(topic) + c.five + payload)
		}
	})
}

func TestQoS2TakesAMessageOnce(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		c := dial(t, port, hello{version: version})
		const id = "\x00\x07"
		for _, value := range []string{"1", "2"} {
			for range 2 {
				c.publish(2, id, "windsnap/1/power", value)
				c.expect("\x50" + id)
			}
			c.send(0x62, id)
			c.expect("\x70" + id)
		}
		checkValues(t, port.Points(1, power, 0), 1, 2)
		if version == 5 {
			c.send(0x62, id)
			c.expect("\x70" + id + "\x92")
			// A refusal frees the id with no PUBREL.
			c.publish(2, id, "windsnap/1/nonsense", "0")
			c.expect("\x50" + id + "\x80")
			c.publish(2, id, "windsnap/1/power", "3")
			c.expect("\x50" + id)
			checkValues(t, port.Points(1, power, 0), 1, 2, 3)
		}
	})
}

func TestQoS2TakesAMessageOnceAcrossEdges(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		const first, second, resent = "\x00\x01", "\x00\x02", 0x08
		var c *wire
		reconnect := func() { c = dial(t, port.ServeField(Serve), hello{version: version, id: "gw"}) }
		publish := func(flags byte, id, value string) {
			c.send(0x34|flags, text("windsnap/1/power")+id+c.five+value)
			c.expect("\x50" + id)
		}
		release := func(id string) {
			c.send(0x62, id)
			c.expect("\x70" + id)
		}
		for _, flags := range []byte{0, resent, resent} {
			reconnect()
			publish(flags, first, "1")
			publish(flags, second, "1")
		}
		checkValues(t, port.Points(1, power, 0), 1, 1)

		// The first copy of the next message never arrives. It has the id and the value of one that is done with.
		release(first)
		reconnect()
		publish(resent, second, "1")
		publish(resent, first, "1")
		checkValues(t, port.Points(1, power, 0), 1, 1, 1)
	})
}

func TestAWillIsASampleUnlessTheClientSaysGoodbye(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		connect := func(topic, will string) *wire {
			return dial(t, port, hello{version: version, willTopic: topic, willPayload: will})
		}
		const topic = "windsnap/1/power"
		c := connect(topic, "1")
		c.send(0xE0, "")
		c.expectEnd("")
		connect("status/gateway", "offline").conn.Close()
		connect(topic, "2").conn.Close()
		checkValues(t, port.Await(1, power, 0, 1), 2)
		if version == 5 {
			c = connect(topic, "3")
			c.send(0xE0, "\x04")
			c.expectEnd("")
			checkValues(t, port.Points(1, power, 0), 2, 3)
		}
		if n := port.Counters.Read()[ingest.Counter{Protocol: protocol, Reason: field.Malformed}]; n > 0 {
			t.Errorf("%d were counted as malformed", n)
		}
	})
}

func TestAWillThatComesLateDoesNotOutrankTheNextConnection(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		lost := dial(t, port, hello{version: version, keepAlive: 1, id: "gw", willTopic: "windsnap/1/power", willPayload: "0"})
		elsewhere := dial(t, port.ServeField(Serve), hello{version: version, id: "gw"})
		elsewhere.publish(1, "\x00\x01", "windsnap/1/power", "1")
		elsewhere.expect("\x40\x00\x01")
		lost.expectEnd("\x8D")
		checkValues(t, port.Points(1, power, 0), 0, 1)
	})
}

func TestASecondConnectionTakesOverItsClientID(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		other := dial(t, port, hello{version: version, id: "other"})
		first := dial(t, port, hello{version: version, id: "gw", willTopic: "windsnap/1/power", willPayload: "2"})
		first.publish(0, "", "windsnap/1/power", "1")
		first.ping()
		second := dial(t, port, hello{version: version, id: "gw"})
		second.publish(1, "\x00\x01", "windsnap/1/power", "3")
		second.expect("\x40\x00\x01")
		first.expectEnd("\x8E")
		checkValues(t, port.Points(1, power, 0), 1, 2, 3)
		other.ping()
		dial(t, port, hello{version: version, id: "gw"})
		second.expectEnd("\x8E")
	})
}

func TestMessagesGoOnToTheFarmWhileTheirAnswersWait(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		c := dial(t, port, hello{version: version})
		port.HoldAcks(true)
		const messages = 20
		for i := range byte(messages) {
			c.publish(1+i%2, string([]byte{1, i}), "windsnap/1/power", fmt.Sprint(i))
			port.Await(1, power, 0, int(i)+1)
		}
		must(t, c.conn.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
		if first, err := c.in.ReadByte(); err == nil {
			t.Fatalf("a packet %#x came before the disks had anything", first)
		}
		must(t, c.conn.SetReadDeadline(time.Now().Add(time.Minute)))
		port.HoldAcks(false)
		for i := range byte(messages) {
			c.expect(string([]byte{0x40 + i%2<<4, 1, i}))
		}
	})
}

func TestNoAnswerWithoutTwoDisks(t *testing.T) {
	inBothVersions(t, func(t *testing.T, port *ingesttest.Port, version byte) {
		port.NoDisk.Store(true)
		for qos := byte(1); qos <= 2; qos++ {
			c := dial(t, port, hello{version: version})
			c.publish(qos, "\x00\x01", "windsnap/1/power", "1")
			if first, err := c.in.ReadByte(); !errors.Is(err, io.EOF) {
				t.Errorf("in place of the end, it got %#x and %v", first, err)
			}
		}
	})
}

func TestMosquittosBridge(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c := dial(t, port, hello{version: 0x84, id: "site.windsnap"})
		c.publish(1, "\x00\x01", "$SYS/broker/connection/site.windsnap/state", "1")
		c.expect("\x40\x00\x01")
		if counts := port.Counters.Read(); len(counts) > 0 {
			t.Errorf("refused: %v", counts)
		}
	})
}

func TestAnEdgeThatHasMissedAnImportTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(begins))
		var isOutdated atomic.Bool
		port := newFarm(t).ServeField(func(ctx context.Context, l net.Listener, config *tls.Config, in *field.Inputs) {
			in.Outdated = isOutdated.Load
			Serve(ctx, l, config, in)
		})
		c := dial(t, port, hello{version: 4, id: "a"})
		isOutdated.Store(true)
		c.publish(1, "\x00\x01", "windsnap/1/power", "1")
		c.expectEnd("")
	})
}
