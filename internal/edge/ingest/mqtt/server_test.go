package mqtt

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"math"
	"net"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	paho3 "github.com/eclipse/paho.mqtt.golang"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

const oilTemp, cableTwist, power, reactivePower, stopCommand, windSpeed sample.KindID = 1, 32, 44, 45, 47, 50

func newFarm(t testing.TB) *ingesttest.Log {
	cat := catalog.Reference(1, 3)
	cat.Kinds[stopCommand].OnChange = true
	return ingesttest.NewLog(t, cat)
}

// begins is when each test against a server begins: long after Tahu's payloads, and between two restatements.
var begins = time.Date(2027, 1, 5, 12, 0, 0, 1e8, time.UTC)

// onServer runs a test against a server, in virtual time.
func onServer(t *testing.T, test func(*testing.T, *ingesttest.Port)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(begins))
		test(t, newFarm(t).ServeField(Serve))
	})
}

func startOnLoopback(t testing.TB) *ingesttest.Port { return newFarm(t).ServeFieldOnLoopback(Serve) }

func connect(t testing.TB, port *ingesttest.Port) *tls.Conn {
	conn, err := port.Dial(t.Context())
	must(t, err)
	return tls.Client(conn, port.Client)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// client5 is Paho's MQTT 5 client.
type client5 struct {
	testing.TB
	*paho.Client
	got chan *paho.Publish
}

func connect5(t testing.TB, port *ingesttest.Port, filter string) client5 {
	conn := connect(t, port)
	c := client5{TB: t, got: make(chan *paho.Publish, 100)}
	// Paho writes a packet in several parts, and its first ping at once. On TLS it needs a lock to keep them apart.
	c.Client = paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(conn), OnPublishReceived: []func(paho.PublishReceived) (bool, error){
		func(p paho.PublishReceived) (bool, error) { c.got <- p.Packet; return true, nil },
	}})
	_, err := c.Connect(t.Context(), &paho.Connect{CleanStart: true, KeepAlive: 30, Password: []byte(ingesttest.Token), PasswordFlag: true})
	must(t, err)
	t.Cleanup(func() { _ = c.Disconnect(&paho.Disconnect{}) })
	_, err = c.Subscribe(t.Context(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: filter}}})
	must(t, err)
	return c
}

// send publishes at QoS 1, and returns the PUBACK's reason.
func (c client5) send(topic string, payload []byte) string {
	response, err := c.Publish(c.Context(), &paho.Publish{Topic: topic, QoS: 1, Payload: payload})
	if response == nil {
		c.Fatal(err)
	}
	if response.ReasonCode == 0 {
		return ""
	}
	return response.Properties.ReasonString
}

func TestAnEdgeWithNoConfigurationCallsNoTokenWrong(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		port.SetCatalog(nil)
		client := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(connect(t, port))})
		if answer, err := client.Connect(t.Context(), &paho.Connect{CleanStart: true, Password: []byte("unheard"), PasswordFlag: true}); answer == nil || answer.ReasonCode != serverUnavailable {
			t.Errorf("%v: %v", answer, err)
		}
	})
}

func TestJSON(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c, now := connect5(t, port, errorsTopic), time.Now().Truncate(time.Second)
		stamp := func(ms int) string { return fmt.Sprint(now.UnixMilli() + int64(ms)) }
		for _, m := range []struct{ topic, payload, says string }{
			{"windsnap/1", `{"time":` + stamp(0) + `,"values":{"power":0.1,"nonsense":1}}`, `no sensor with the name or tag "nonsense"`},
			{"windsnap/T1", "\ufeff[{\"values\":{\"p\\u006fwer\":2},\"time\":" + stamp(20) + `.5,"quality":"uncertain"}, 7]`, "only objects"},
			{"windsnap/1/WTUR_W", `{"value":null,"time":"` + now.Add(40*time.Millisecond).Format(time.RFC3339Nano) + `"}`, ""},
			{"windsnap/1/Gear_Oil_Temp", "61.5\n", ""},
			{"windsnap/1", `{"recorded":` + stamp(0) + `,"values":{"power":3}}`, `"recorded" is no sensor, and looks like the record's time`},
			{"windsnap/1", `{"time":86400000,"values":{"power":3}}`, "check its unit"},
			{"windsnap/1", `{"values":{"power":"3"}}`, "needs a number"},
			{"windsnap/1", `{"values":{"power":3}`, "not JSON"},
			{"windsnap/1", "[ ]", ""},
			{"windsnap/1", `[{"values":{"power":3 "wind speed":4}}]`, "comma"},
			{"windsnap/1", `[{"values":{"power":3}`, "not JSON"},
			{"windsnap/1", `{"values":{"power":3x}}`, "needs a number"},
			{"windsnap/1", `[{"when":{"a":"}"}},{"values":{"power":4},"time":` + stamp(60) + `}]`, `"when": it needs a number`},
			{"windsnap/2", `[{"values":{"power":3}} ]`, ""},
			{"windsnap/2", `[{"values":{"power":3}}][`, "more after"},
			{"windsnap/1/power", "3,5", "not JSON"},
			{"windsnap/1", "3", "tag in the topic"},
			{"windsnap/3/power", "3", "may not send"},
			{"elsewhere", "3", "must start with"},
			{"windsnap/1/power", strings.Repeat(" ", 2*field.MaxMessage), "4 MiB"},
		} {
			if reason := c.send(m.topic, []byte(m.payload)); !strings.Contains(reason, m.says) || (reason == "") != (m.says == "") {
				t.Errorf("%s %.60s: %q", m.topic, m.payload, reason)
			}
		}
		p, t0 := port.Await(1, power, 0, 4), sample.At(now)
		if len(p) != 4 || p[3].Value != 4 || p[0].Value != 0.1 || p[0].Time != t0 || p[1].Time != t0+20_500_000 || p[1].Quality != sample.Uncertain ||
			!math.IsNaN(p[2].Value) || p[2].Quality != sample.Bad {
			t.Errorf("power is %+v", p)
		}
		if p := port.Await(1, oilTemp, 0, 1); p[0].Value != 61.5 {
			t.Errorf("oil temp is %+v", p)
		}
	})
}

func TestVersion3HearsOfErrorsOnATopic(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		options := paho3.NewClientOptions().AddBroker("ssl://" + port.Addr).SetProtocolVersion(4).SetUsername("any")
		options.SetCustomOpenConnectionFn(func(*url.URL, paho3.ClientOptions) (net.Conn, error) { return connect(t, port), nil })
		wait := func(token paho3.Token) error { token.Wait(); return token.Error() }
		if err := wait(paho3.NewClient(options.SetPassword("wrong")).Connect()); err == nil || !strings.Contains(err.Error(), "password") {
			t.Errorf("with a wrong token: %v", err)
		}
		c, errs := paho3.NewClient(options.SetPassword(ingesttest.Token)), make(chan string, 1)
		must(t, wait(c.Connect()))
		defer c.Disconnect(0)
		must(t, wait(c.Subscribe("windsnap/#", 1, func(_ paho3.Client, m paho3.Message) { errs <- string(m.Payload()) })))
		var tokens []paho3.Token
		for i, start := 0, time.Now().UnixMilli()-2000; i < 200; i++ {
			tokens = append(tokens, c.Publish("windsnap/2/power", byte(i%3), false, fmt.Sprintf(`{"time":%d,"value":%d}`, start+int64(20*i), i)))
		}
		for _, token := range append(tokens, c.Publish("windsnap/2/nonsense", 0, false, "1")) {
			must(t, wait(token))
		}
		if text := <-errs; !strings.Contains(text, `"reason":"unknown_sensor"`) {
			t.Errorf("heard %s", text)
		}
		if p := port.Await(2, power, 0, 200); len(p) != 200 || p[199].Value != 199 {
			t.Errorf("the last is %+v", p[199])
		}
	})
}

// It runs alone, since the server gives a handshake only so much real time.
func TestMosquittoPub(t *testing.T) {
	const program = "mosquitto_pub"
	if _, err := exec.LookPath(program); err != nil {
		t.Skip("needs", program)
	}
	port, dir := startOnLoopback(t), t.TempDir()
	must(t, port.Credentials.Save(dir))
	host, number, _ := net.SplitHostPort(port.Addr)
	for i, args := range [][]string{
		{"-V", "mqttv311", "-q", "1", "-u", "any", "-P", ingesttest.Token},
		{"-V", "mqttv5", "-q", "2", "-u", "any", "-P", ingesttest.Token},
		{"-V", "mqttv5", "-q", "1", "--cert", trust.NodeFile(dir), "--key", trust.NodeFile(dir)},
		{"-V", "mqttv311", "-q", "0", "--cert", trust.NodeFile(dir), "--key", trust.NodeFile(dir), "--tls-version", "tlsv1.2"},
	} {
		args = append(args, "-h", host, "-p", number, "--cafile", trust.AuthorityFile(dir), "-t", "windsnap/1/power", "-m", fmt.Sprint(i))
		if out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err != nil || len(out) > 0 {
			t.Fatalf("%v: %v %s", args, err, out)
		}
	}
	if p := port.Await(1, power, 0, 4); p[3].Value != 3 {
		t.Errorf("got %+v", p)
	}
}

// Two payloads as Eclipse Tahu's JavaScript encoder writes them, stamped just before 2000.
var (
	tahuBirth, _ = hex.DecodeString("0898d0bed6c61b120b0a05626453657120085800121a0a144e6f646520436f6e74726f6c2f52656269727468200b700012100a05706f776572" +
		"10012009650090bb44121a0a0e726561637469766520706f7765721002200250f9ffffff0f12140a0c73746f7020636f6d6d616e641003200b7001121c0a0b6361626c" +
		"652074776973741004200458d4fdffffffffffffff01123e0a0d476561725f4f696c5f54656d701005200a4a200a07656e67556e69740a075175616c69747912050" +
		"80c4201431205080318f403693d0ad7a3709d4e4012190a0a77696e64207370656564100618e6cfbed6c61b2009380112100a0653657269616c1007200c7a0241371800")
	tahuData, _ = hex.DecodeString("08acd0bed6c61b120a1002200250f8ffffff0f121210011884d0bed6c61b20092801650060bb441801")
)

func TestSparkplugValues(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c := connect5(t, port, "spBv1.0/STATE/scada")
		if state := <-c.got; !bytes.Contains(state.Payload, []byte(`"online":true`)) {
			t.Errorf("the host's state is %s", state.Payload)
		}
		if reason := c.send("spBv1.0/farm/NBIRTH/T1", tahuBirth) + c.send("spBv1.0/farm/NDATA/T1", tahuData); reason != "" {
			t.Fatal(reason)
		}
		for kind, want := range map[sample.KindID]string{
			power: "[1499/0 1500.5/0]", reactivePower: "[-7/0 -8/0]", stopCommand: "[1/0]", cableTwist: "[-300/0]", oilTemp: "[61.23/2]", windSpeed: "[NaN/1]",
		} {
			var got []string
			for _, p := range port.Await(1, kind, 0, strings.Count(want, "/")) {
				got = append(got, fmt.Sprintf("%v/%d", p.Value, p.Quality))
			}
			if fmt.Sprint(got) != want {
				t.Errorf("kind %d: got %v, want %s", kind, got, want)
			}
		}
	})
}

func appendNumber(dst []byte, id protowire.Number, v int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, id, protowire.VarintType), uint64(v))
}

func appendMetric(dst []byte, name string, alias int, millis int64, value float32) []byte {
	m := appendNumber(appendNumber(make([]byte, 0, 64), metricAlias, int64(alias)), metricTimestamp, millis)
	if name != "" {
		m = protowire.AppendString(protowire.AppendTag(m, metricName, protowire.BytesType), name)
	}
	m = protowire.AppendFixed32(protowire.AppendTag(m, metricFloat, protowire.Fixed32Type), math.Float32bits(value))
	return protowire.AppendBytes(protowire.AppendTag(dst, payloadMetric, protowire.BytesType), m)
}

func TestSparkplugSequenceAndDeaths(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c, millis := connect5(t, port, "spBv1.0/farm/NCMD/+"), time.Now().UnixMilli()
		for i, m := range []struct {
			topic string
			seq   int64
			name  string
			says  string
		}{
			{"NBIRTH/gateway", 254, "bdSeq", ""},
			{"DBIRTH/gateway/T2", 255, "stop command", ""},
			{"DDATA/gateway/T2", 0, "", ""}, // It wraps.
			{"DDEATH/gateway/T2", 1, "", ""},
			{"DDATA/gateway/T2", 2, "", "no DBIRTH"},
			{"DBIRTH/gateway/T2", 3, "stop command", ""},
			{"DDATA/gateway/T2", 5, "", ""}, // One was lost. Its node's death shows that it had not restarted.
			{"NDEATH/gateway", 0, "bdSeq", ""},
			{"DDATA/gateway/T2", 6, "", ""}, // It may have overtaken a birth, and waits.
		} {
			value := float32(i)
			if m.name == "bdSeq" {
				value = 0 // The death is that of the birth's session.
			}
			reason := c.send("spBv1.0/farm/"+m.topic, appendMetric(appendNumber(nil, payloadSeq, m.seq), m.name, 7, millis+int64(i), value))
			if !strings.Contains(reason, m.says) || (reason == "") != (m.says == "") {
				t.Errorf("%+v: %q", m, reason)
			}
			if i == 4 && !bytes.Contains((<-c.got).Payload, []byte("Node Control/Rebirth")) {
				t.Error("no rebirth was asked for")
			}
		}
		var got []float64
		for _, p := range port.Await(2, stopCommand, 0, 4) {
			if p.Quality&sample.Restated == 0 {
				got = append(got, p.Value)
			}
		}
		if want := []float64{1, 2, 5, 6}; !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		now := sample.Now()
		later := port.Read(2, stopCommand, sample.Span{From: now + sample.Minute, To: now + 2*sample.Minute})
		if len(later.Runs) > 0 || len(later.Holes) != 1 {
			t.Errorf("after the node's death, the farm still has a value: %+v", later)
		}
	})
}

func FuzzPayloads(f *testing.F) {
	f.Add("spBv1.0/farm/NBIRTH/T1", tahuBirth)
	f.Add("spBv1.0/farm/NDATA/T1", tahuData)
	f.Add("windsnap/1/power", []byte(`[{"time":1799150400000.5,"replayed":true,"quality":"bad","values":{"p\u006fwer":null}},{"value":true}]`))
	inputs := ingesttest.NewLog(f, catalog.Reference(1, 3)).Field()
	f.Fuzz(func(t *testing.T, topic string, payload []byte) {
		var s session
		s.sparkplug.all = connectionTo(t, inputs).all
		w, _ := inputs.NewWrite(protocol, ingesttest.Gateway)
		s.decode(w, 0, &packet{topic: "spBv1.0/farm/NBIRTH/T1", payload: tahuBirth})
		s.decode(w, 1, &packet{topic: topic, payload: payload})
		s.decode(w, 2, &packet{topic: "spBv1.0/farm/NDEATH/T1"})
		if s.sparkplug.metrics.Load() < 0 || w.Len() > 6+len(payload) && !bytes.Contains(payload, []byte(compressedUUID)) {
			t.Errorf("%d metrics and %d samples", s.sparkplug.metrics.Load(), w.Len())
		}
	})
}

func FuzzPackets(f *testing.F) {
	f.Add([]byte("\x10\x0d\x00\x04MQTT\x05\x02\x00\x05\x00\x00\x00\x32\x07\x00\x01t\x00\x01\x00x\x82\x07\x00\x01\x00\x00\x01t\x00"))
	f.Add([]byte("\x10\x0c\x00\x04MQTT\x04\x02\x00\x05\x00\x00\x32\x06\x00\x01t\x00\x01x\xa2\x05\x00\x01\x00\x01t"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for c := (codec{reader: bufio.NewReader(bytes.NewReader(data))}); ; {
			p, err := c.read()
			if err != nil {
				return
			}
			if len(p.payload)+len(p.topic) > len(data) {
				t.Fatalf("%+v came from %d bytes", p, len(data))
			}
		}
	})
}

// BenchmarkPublish covers TLS, MQTT, decoding and packing.
func BenchmarkPublish(b *testing.B) {
	run := func(name string, prepare func(client5, ingesttest.Batch) (topic string, payload func(number int64) []byte)) {
		for _, rows := range ingesttest.BatchLengths {
			b.Run(fmt.Sprintf("%s/%dms", name, 10*rows), func(b *testing.B) {
				port := startOnLoopback(b)
				port.Discard = true
				c, batch, number := connect5(b, port, errorsTopic), port.Batch(rows), time.Now().Add(-24*time.Hour).UnixMilli()/int64(10*rows)
				topic, payload := prepare(c, batch)
				ingesttest.Cost(b, func() int {
					number++
					if reason := c.send(topic, payload(number)); reason != "" {
						b.Fatal(reason)
					}
					return batch.Samples
				})
			})
		}
	}
	run("json", func(_ client5, batch ingesttest.Batch) (string, func(int64) []byte) {
		template := []byte("[")
		for row, names := range batch.Rows {
			template = fmt.Appendf(template, `{"time":@%s0,"values":{`, fmt.Sprint(len(batch.Rows) + row)[1:])
			for i, name := range names {
				template = fmt.Appendf(template, "%q:%.2f,", name, 50+float64(i)/7)
			}
			template = append(template[:len(template)-1], "}},"...)
		}
		template[len(template)-1] = ']'
		return "windsnap/1", func(number int64) []byte { return bytes.ReplaceAll(template, []byte("@"), fmt.Append(nil, number)) }
	})
	run("sparkplug", func(c client5, batch ingesttest.Batch) (string, func(int64) []byte) {
		var payload []byte
		aliases := make([][]int, len(batch.Rows))
		var seq int64
		for i, name := range batch.Rows[0] {
			payload = appendMetric(payload, name, i, time.Now().Add(-25*time.Hour).UnixMilli(), 1)
			for row, names := range batch.Rows {
				if slices.Contains(names, name) {
					aliases[row] = append(aliases[row], i)
				}
			}
		}
		c.send("spBv1.0/farm/NBIRTH/T1", payload)
		return "spBv1.0/farm/NDATA/T1", func(number int64) []byte {
			seq++
			payload = appendNumber(payload[:0], payloadSeq, seq%256)
			for row := range aliases {
				for _, alias := range aliases[row] {
					payload = appendMetric(payload, "", alias, 10*(number*int64(len(aliases))+int64(row)), float32(alias))
				}
			}
			return payload
		}
	})
}
