package mqtt

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestShapesOfJSON(t *testing.T) {
	t.Parallel()
	at := begins.Add(-time.Minute).Truncate(time.Second)
	times := strings.NewReplacer(
		"$MS", fmt.Sprint(at.UnixMilli()), "$S", fmt.Sprint(at.Unix()), "$US", fmt.Sprint(at.UnixMicro()), "$NS", fmt.Sprint(at.UnixNano()),
		"$DATE", at.UTC().Format(time.DateTime), "$EARLIER", fmt.Sprint(at.UnixMilli()-500),
	)
	const good, bad = "[1480/0]", "[NaN/1]"
	for _, c := range []struct{ name, topic, payload, want, says string }{
		{"flat", "windsnap/2", `{"power":1480,"timestamp":$MS,"serial":"A7"}`, good, ""},
		{"flat with its turbine", "windsnap", `{"Turbine":"T2","ts":$S,"power":1480}`, good, ""},
		{"flat with a space in its time", "windsnap/gateway", `{"turbine":2,"Time":"$DATEZ","power":1480}`, good, ""},
		{"flat, a line each", "windsnap/2", "{\"time\":$US,\"wind speed\":9}\n{\"time\":$NS,\"power\":1480}\n", good, ""},
		{"one value with its unit", "windsnap/2/power", `{"value":1480,"unit":"kW","timestamp":"$MS"}`, good, ""},
		{"no zone", "windsnap/2", `{"time":"$DATE","power":1480}`, "[]", "with its zone"},
		{"a time under another key", "windsnap/2", `{"recorded":"$DATE","power":1480}`, "[]", `call it "time"`},
		{"an unknown tag", "windsnap/2", `{"time":$MS,"count":7,"power":1480}`, good, `name or tag "count"`},
		{"a counter that would be rounded", "windsnap/2", `{"time":$MS,"power":9007199254740993}`, "[]", "exactly"},
		{"cleared", "windsnap/2/power", ``, "[]", ""},
		{"empty", "windsnap/2", `{}`, "[]", "at least one value"},
		{"Telegraf", "windsnap", `{"fields":{"power":1480,"Quality":"OK (0x0)"},"name":"opcua","tags":{"turbine":"2"},"timestamp":$S}`, good, ""},
		{"Telegraf's batch", "windsnap", `{"metrics":[7,{"fields":{"value":1480},"name":"power","tags":{"turbine":"2"},"timestamp":$MS}]}`, good, "only objects"},
		{"Telegraf with no value", "windsnap/2", `{"fields":{"Quality":"0x808C0000"},"name":"opcua","tags":{"id":"ns=2;s=WTUR_W"},"timestamp":$MS}`, bad, ""},
		{"another's turbine", "windsnap/2", `{"fields":{"power":1480},"tags":{"turbine":"3"}}`, "[]", "may not send"},
		{"batches in batches", "windsnap/2", `{"metrics":[{"metrics":[{"power":1480}]}]}`, "[]", "can't hold"},
		{"Kepware", "windsnap/2", `{"timestamp":$EARLIER,"values":[{"id":"Channel1.Device1.WTUR_W","v":1480,"q":true,"t":$MS}]}`, good, ""},
		{"Kepware's device", "windsnap", `{"values":[{"v":1},{"id":"Farm.WTG02.power","v":1480}],"timestamp":$MS}`, good, `needs an "id"`},
		{"Kepware's failed read", "windsnap", `{"values":[{"id":"T2.PLC.power","v":"","q":false,"t":$MS}]}`, bad, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			onServer(t, func(t *testing.T, port *ingesttest.Port) {
				reason := connect5(t, port, errorsTopic).send(c.topic, []byte(times.Replace(c.payload)))
				if !strings.Contains(reason, c.says) || (reason == "") != (c.says == "") {
					t.Errorf("the answer is %q", reason)
				}
				var got []string
				for _, p := range port.Points(2, power, 0) {
					got = append(got, fmt.Sprintf("%v/%d", p.Value, p.Quality))
					if p.Time != sample.At(at) {
						t.Errorf("the time is %v, not %v", p.Time.UTC(), at)
					}
				}
				if fmt.Sprint(got) != c.want {
					t.Errorf("got %v, want %s", got, c.want)
				}
			})
		})
	}
}

func appendBytes(dst []byte, id protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, id, protowire.BytesType), data)
}

// wholeMetric is a payload's field for a metric of type Int64, with more of its fields after the value.
func wholeMetric(name string, millis, value int64, more ...byte) []byte {
	m := appendBytes(nil, metricName, []byte(name))
	m = appendNumber(m, metricTimestamp, millis)
	m = appendNumber(m, metricDatatype, typeInt64)
	m = appendNumber(m, metricLong, value)
	return appendBytes(nil, payloadMetric, append(m, more...))
}

func qualityProperty(written string) []byte {
	value := appendBytes(nil, propertyString, []byte(strings.Trim(written, `"`)))
	if code, err := strconv.ParseInt(written, 10, 64); err == nil {
		value = appendNumber(nil, propertyInt, code)
	} else if written == "true" || written == "false" {
		value = appendNumber(nil, propertyBoolean, int64(protowire.EncodeBool(written == "true")))
	}
	return appendBytes(nil, metricProperties, appendBytes(appendBytes(nil, propertyKey, []byte("Quality")), propertyValue, value))
}

func TestQualities(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c := connect5(t, port, errorsTopic)
		first := time.Now().Add(-time.Minute).UnixMilli()
		for i, q := range ingesttest.Qualities {
			millis := first + 1000*int64(i)
			reason := c.send("windsnap/1", fmt.Appendf(nil, `{"time":%d,"quality":%s,"power":1}`, millis, q.Written))
			reason += c.send("spBv1.0/farm/NBIRTH/T2", wholeMetric("power", millis, 1, qualityProperty(q.Written)...))
			if reason != "" {
				t.Fatalf("%s: %s", q.Written, reason)
			}
			inJSON, inSparkplug := port.Points(1, power, 0)[i].Quality, port.Points(2, power, 0)[i].Quality
			if inJSON != q.Means || inSparkplug != q.Means {
				t.Errorf("%s reads as %d in JSON and %d in Sparkplug, not %d", q.Written, inJSON, inSparkplug, q.Means)
			}
		}
	})
}

// stillKnown reports whether turbine 1's stop command has a value a minute from now.
func stillKnown(port *ingesttest.Port) bool {
	from := sample.Now() + sample.Minute
	return len(port.Read(1, stopCommand, sample.Span{From: from, To: from + 2*sample.Second}).Runs) > 0
}

func TestOnlyItsOwnDeathEndsASession(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c, millis := connect5(t, port, errorsTopic), time.Now().UnixMilli()
		for i, m := range []struct {
			topic string
			bdSeq int64
			known bool
		}{
			{"farm/NBIRTH/T1", 255, true}, {"farm/NBIRTH/T1", 0, true}, {"farm/NDEATH/T1", 255, true},
			{"farm/NCMD/T1", 0, true}, {"STATE/scada", 0, true}, {"farm/NDEATH/T2", 0, true}, {"farm/NDEATH/T1", 0, false},
		} {
			payload := wholeMetric("bdSeq", millis, m.bdSeq)
			if strings.Contains(m.topic, "BIRTH") {
				payload = append(payload, wholeMetric("stop command", millis+int64(i), 1)...)
			}
			if reason := c.send("spBv1.0/"+m.topic, payload); reason != "" || stillKnown(port) != m.known {
				t.Errorf("%+v: the answer is %q, and known is %v", m, reason, stillKnown(port))
			}
		}
	})
}

func TestAQuietNodeIsKnownUntilItsLastPing(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c, born := dial(t, port, hello{version: 4}), sample.Now()
		c.publish(0, "", "spBv1.0/farm/NBIRTH/T1", string(wholeMetric("stop command", int64(born/sample.Millisecond), 1)))
		c.ping()
		time.Sleep(1100 * time.Millisecond) // Values are restated on whole seconds.
		alive := sample.Now()
		c.ping()
		c.send(0xE0, "")
		c.expectEnd("")
		if holes := port.Read(1, stopCommand, sample.Span{From: born, To: alive}).Holes; len(holes) > 0 || stillKnown(port) {
			t.Errorf("while it was connected: %+v. Afterwards known: %v", holes, stillKnown(port))
		}
	})
}

func TestALostMessageIsAHoleFromTheOneBefore(t *testing.T) {
	const live, historical = "", "\x28\x01"
	// They arrive 20 s apart, from the start. One with seq 0 is a birth on a new connection.
	type message struct {
		seq, second int64
		name, flags string
	}
	const stop = "stop command"
	for name, c := range map[string]struct {
		messages []message
		known    string // At 5, 15, 25 and 35 s.
	}{
		"a live one":           {[]message{{1, 20, stop, live}, {3, 30, stop, live}}, "[true true false true]"},
		"a delayed one":        {[]message{{1, 10, stop, live}, {3, 30, stop, live}}, "[true false false true]"},
		"within history":       {[]message{{1, 10, stop, historical}, {3, 30, stop, historical}}, "[true false false true]"},
		"none":                 {[]message{{0, 0, stop, live}, {1, 2, "power", historical}}, "[true true true true]"},
		"none, and no history": {[]message{{0, 0, stop, live}}, "[false false true true]"},
		"the first of history": {[]message{{0, 0, stop, live}, {2, 2, "power", historical}}, "[false false false false]"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cat := catalog.Reference(1, 1)
				cat.Kinds[stopCommand].OnChange = true
				farm, start := ingesttest.NewLog(t, cat), sample.Now()
				node := connectionTo(t, farm.Field())
				for _, m := range append([]message{{0, 0, stop, live}}, c.messages...) {
					w, err := farm.Field().NewWrite(protocol, ingesttest.Gateway)
					must(t, err)
					topic := "farm/NDATA/T1"
					if m.seq == 0 {
						node.hangUp(w, start+sample.Second)
						node, topic = connectionTo(t, farm.Field()), "farm/NBIRTH/T1"
					}
					metric := wholeMetric(m.name, int64(start/sample.Millisecond)+1000*m.second, m.second, []byte(m.flags)...)
					node.decode(w, 0, topic, append(appendNumber(nil, payloadSeq, m.seq), metric...))
					_, _, err = w.Commit(t.Context())
					must(t, err)
					time.Sleep(20 * time.Second)
				}
				var known []bool
				for at := start + 5*sample.Second; len(known) < 4; at += 10 * sample.Second {
					known = append(known, len(farm.Read(1, stopCommand, sample.Span{From: at - 1, To: at}).Holes) == 0)
				}
				if fmt.Sprint(known) != c.known {
					t.Errorf("known: %v, want %s", known, c.known)
				}
			})
		})
	}
}

func TestDataWithNamesNeedsNoBirth(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c := connect5(t, port, "spBv1.0/farm/NCMD/T1/#")
		if reason := c.send("spBv1.0/farm/NDATA/T1", wholeMetric("power", time.Now().UnixMilli(), -7)); reason != "" {
			t.Fatal(reason)
		}
		checkValues(t, port.Points(1, power, 0), -7)
		if command := <-c.got; !bytes.Contains(command.Payload, []byte("Node Control/Rebirth")) {
			t.Errorf("the command is %q", command.Payload)
		}
	})
}

func TestCompressedPayloads(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c := connect5(t, port, errorsTopic)
		var packed bytes.Buffer
		compress := func(w io.WriteCloser, payload []byte) []byte {
			packed.Reset()
			_, err := w.Write(payload)
			must(t, err)
			must(t, w.Close())
			return appendBytes(appendBytes(nil, payloadUUID, []byte(compressedUUID)), payloadBody, packed.Bytes())
		}
		reason := c.send("spBv1.0/farm/NBIRTH/T1", compress(zlib.NewWriter(&packed), tahuBirth))
		reason += c.send("spBv1.0/farm/NDATA/T1", compress(gzip.NewWriter(&packed), tahuData))
		if reason != "" {
			t.Fatal(reason)
		}
		checkValues(t, port.Points(1, reactivePower, 0), -7, -8)
		if reason := c.send("spBv1.0/farm/NDATA/T1", compress(gzip.NewWriter(&packed), make([]byte, field.MaxMessage+1))); !strings.Contains(reason, "4 MiB") {
			t.Errorf("past the limit: %q", reason)
		}
	})
}
