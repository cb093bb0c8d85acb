package influx

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	influxdb "github.com/influxdata/influxdb-client-go/v2"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

func newFarm(t testing.TB) *ingesttest.Log { return ingesttest.NewLog(t, catalog.Reference(1, 3)) }

// onServer runs a test against a server, in virtual time.
func onServer(t *testing.T, test func(*testing.T, *ingesttest.Port)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newFarm(t).ServeField(Serve)) })
}

func startOnLoopback(t testing.TB) *ingesttest.Port { return newFarm(t).ServeFieldOnLoopback(Serve) }

func clientOf(t testing.TB, port *ingesttest.Port, config *tls.Config) *http.Client {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return port.Dial(ctx) }
	client := &http.Client{Transport: &http.Transport{DialContext: dial, TLSClientConfig: config}}
	t.Cleanup(client.CloseIdleConnections)
	return client
}

func poster(t testing.TB, port *ingesttest.Port, config *tls.Config) func(path string, body []byte) (int, string) {
	client := clientOf(t, port, config)
	return func(path string, body []byte) (int, string) {
		response, err := client.Post("https://"+port.Addr+path, "text/plain", bytes.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(text)
	}
}

func TestInfluxDBsOwnClient(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		options := influxdb.DefaultOptions().SetHTTPClient(clientOf(t, port, port.Client)).SetUseGZip(true).SetPrecision(time.Millisecond)
		client := influxdb.NewClientWithOptions("https://"+port.Addr, ingesttest.Token, options)
		defer client.Close()
		if ok, err := client.Ping(t.Context()); !ok {
			t.Fatal(err)
		}
		now := time.Now().Truncate(time.Millisecond)
		err := client.WriteAPIBlocking("any", "any").WritePoint(t.Context(),
			influxdb.NewPoint("scada", map[string]string{"turbine": "WTG-02"}, map[string]any{"gearbox bearing temp 3": 61.23, "stop_command": true, "oil": 1}, now),
			influxdb.NewPoint("Gear_Oil_Temp", map[string]string{"turbine": "2"}, map[string]any{"value": -5, "Quality": "Sensor failure (0x808C0000)"}, now))
		if err == nil || !strings.Contains(err.Error(), `partial write: 1 refused, and the rest kept; point 1: turbine 2 has no sensor with the name or tag "oil"`) {
			t.Errorf("got %v", err)
		}
		for _, want := range []struct {
			kind    sample.KindID
			sensor  int
			value   float64
			quality sample.Quality
		}{{0, 2, 61.23, 0}, {47, 0, 1, 0}, {1, 0, -5, sample.Bad}} {
			if p := port.Await(2, want.kind, want.sensor, 1)[0]; p.Value != want.value || p.Quality != want.quality || p.Time != sample.At(now) {
				t.Errorf("got %+v, want %+v", p, want)
			}
		}
	})
}

func TestAnswers(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		post, now := poster(t, port, port.Client), sample.Now()
		const v1 = "/write?db=any&u=any&p=" + ingesttest.Token
		for i, c := range []struct {
			path, body string
			status     int
			says       string
		}{
			{v1, "", 204, ""},
			{v1, "\ufeff# A comment.\r\n\r\n", 204, ""},
			{v1, "m,turbine=1 power=", 400, "point 1: at line 1"},
			{v1, "m,turbine=3 power=1", 400, "may not send for turbine 3"},
			{v1, "m,turbine=A1 power=1", 400, "by its number"},
			{v1, "m,turbine=1 pitch_angle=1", 400, "add a number from 1 to 3"},
			{v1, `m,turbine=1 rotor_speed="12",note="ignored"`, 400, "1 refused"},
			{v1, "m,turbine=1 rotor_speed=9007199254740993i", 400, "exactly"},
			{v1, "m,turbine=1 rotor_speed=1 1799150400", 400, "check its unit"},
			{v1, "m,turbine=1,quality=so-so rotor_speed=1", 400, "good, uncertain, bad"},
			{v1 + "&precision=days", "", 400, "precision"},
			{"/api/v2/write?p=" + ingesttest.Token, strings.Repeat("#\n", field.MaxMessage/2), 413, "4 MiB"},
			{v1, strings.Repeat("#\n", maxVersion1/2), 413, "64 MiB"},
			{"/api/v3/write_lp", "", 404, "POST /write or /api/v2/write"},
			{"/api/v2/write", "", 401, "token or certificate"},
			{"/write?p=wrong", "", 401, "not a gateway's token"},
		} {
			status, text := post(c.path, fmt.Appendf(nil, "%s\nm,turbine=1 power=%d %d\n", c.body, i, now+sample.Time(i)))
			if status != c.status || !strings.Contains(text, c.says) {
				t.Errorf("%.60q: %d %s", c.body, status, text)
			}
		}
		if points := port.Await(1, 44, 0, 10); len(points) != 10 || points[9].Value != 9 {
			t.Errorf("beside the bad lines, the farm kept %v", points)
		}
		if n := port.Counters.Read()[ingest.Counter{Protocol: protocol, Reason: field.Malformed}]; n != 6 {
			t.Errorf("%d counted as malformed", n)
		}

		config := port.Client.Clone()
		config.Certificates = []tls.Certificate{port.Credentials.Certificate()}
		if status, text := poster(t, port, config)("/api/v2/write", []byte("m,turbine=2 power=1")); status != 204 {
			t.Errorf("with a certificate: %d %s", status, text)
		}
	})
}

func TestAnEdgeWithNoConfigurationCallsNoTokenWrong(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		port.SetCatalog(nil)
		if status, text := poster(t, port, port.Client)("/write?p=unheard", []byte("m,turbine=1 power=1")); status != 503 {
			t.Errorf("%d %s", status, text)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("m,turbine=1,quality=bad power=1,value=2i,a\\ b=\"c\",Quality=\"(0x40000000)\" 1799150400000000000\nm x=t"))
	inputs := ingesttest.NewLog(f, catalog.Reference(1, 3)).Field()
	f.Fuzz(func(t *testing.T, body []byte) {
		w, _ := inputs.NewWrite(protocol, ingesttest.Gateway)
		newLines(body, 1, new(point)).decode(w)
		if w.Len() > bytes.Count(body, []byte("=")) {
			t.Errorf("%d samples", w.Len())
		}
	})
}

// BenchmarkWrite covers TLS, HTTP, decoding and packing.
func BenchmarkWrite(b *testing.B) {
	run := func(shape string, rows int) {
		b.Run(fmt.Sprintf("%s/%dms", shape, 10*rows), func(b *testing.B) {
			port := startOnLoopback(b)
			port.Discard = true
			post, batch := poster(b, port, port.Client), port.Batch(rows)
			var template []byte
			for row, names := range batch.Rows {
				for i, name := range names {
					if i == 0 || shape == "a-line-a-sample" {
						template = append(template, "scada,turbine=1 "...)
					}
					template = fmt.Appendf(template, "%s=%.2f,", strings.ReplaceAll(name, " ", "_"), 50+float64(i)/7)
					if i == len(names)-1 || shape == "a-line-a-sample" {
						template = fmt.Appendf(template[:len(template)-1], " @%s0000000\n", fmt.Sprint(rows + row)[1:])
					}
				}
			}
			number := (sample.Now() - 24*sample.Hour) / (sample.Time(rows) * 10 * sample.Millisecond)
			ingesttest.Cost(b, func() int {
				number++
				if status, text := post("/write?p="+ingesttest.Token, bytes.ReplaceAll(template, []byte("@"), fmt.Append(nil, number))); status != 204 {
					b.Fatal(text)
				}
				return batch.Samples
			})
		})
	}
	for _, rows := range ingesttest.BatchLengths {
		run("a-line-a-row", rows)
		run("a-line-a-sample", rows)
	}
}
