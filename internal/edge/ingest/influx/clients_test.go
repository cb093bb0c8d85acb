package influx

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	influxdb "github.com/influxdata/influxdb-client-go/v2"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	oilTemp, power sample.KindID = 1, 44
	withToken                    = "/write?p=" + ingesttest.Token
)

// ask sends a request on a connection of its own, with headers as pairs of name and value.
func ask(t *testing.T, port *ingesttest.Port, method, path, body string, headers ...string) (int, string, http.Header) {
	request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+port.Addr+path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	client := clientOf(t, port, port.Client)
	defer client.CloseIdleConnections()
	response, err := client.Transport.RoundTrip(request)
	if err != nil {
		t.Error(err)
		return 0, "", nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text), response.Header
}

func TestOpeningCalls(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		const query = "/query?p=" + ingesttest.Token
		for _, c := range []struct {
			method, path, form string
			status             int
			says               string
		}{
			{"HEAD", "/ping", "", 204, ""},
			{"GET", "/ping?verbose=true", "", 200, version},
			{"POST", query, "q=" + url.QueryEscape(`CREATE DATABASE "scada"`), 200, `{"results":[{"statement_id":0}]}`},
			{"GET", query + "&db=scada&q=" + url.QueryEscape("create  database a; SHOW DATABASES;"), "", 200, `"values":[["scada"]]`},
			{"GET", query + "&q=SELECT+*+FROM+scada", "", 400, "only takes writes"},
			{"GET", query, "", 400, "only takes writes"},
			{"GET", "/query?q=SHOW+DATABASES", "", 401, "token"},
		} {
			status, text, header := ask(t, port, c.method, c.path, c.form, "Content-Type", "application/x-www-form-urlencoded")
			if status != c.status || !strings.Contains(text, c.says) || header.Get("X-Influxdb-Version") == "" {
				t.Errorf("%s %s: %d %s %v", c.method, c.path, status, text, header)
			}
		}
	})
}

func TestHealthIsTrue(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		client := influxdb.NewClientWithOptions("https://"+port.Addr, "", influxdb.DefaultOptions().SetHTTPClient(clientOf(t, port, port.Client)))
		defer client.Close()
		for _, inTouch := range []bool{true, false} {
			port.NoQuorum.Store(!inTouch)
			health, err := client.Health(t.Context())
			if passed := err == nil && health.Status == "pass"; passed != inTouch {
				t.Errorf("in touch %v: health is %+v, %v", inTouch, health, err)
			}
			if _, err := client.Ready(t.Context()); (err == nil) != inTouch {
				t.Errorf("in touch %v: ready gives %v", inTouch, err)
			}
		}
	})
}

func TestPrecisions(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		units := []struct {
			name  string
			nanos sample.Time
		}{{"n", 1}, {"ns", 1}, {"u", 1e3}, {"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"h", 3600e9}}
		first := (sample.Now()/sample.Hour - 10) * sample.Hour
		for i, unit := range units {
			at := first + sample.Time(i)*sample.Hour
			status, text, _ := ask(t, port, "POST", withToken+"&precision="+unit.name, fmt.Sprintf("m,turbine=1 power=1 %d", at/unit.nanos))
			if status != 204 {
				t.Fatalf("%s: %d %s", unit.name, status, text)
			}
			if p := port.Points(1, power, 0)[i]; p.Time != at {
				t.Errorf("%s: got %v, want %v", unit.name, p.Time, at)
			}
		}
	})
}

func TestQualities(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		post, first := poster(t, port, port.Client), sample.Now()-sample.Minute
		for i, q := range ingesttest.Qualities {
			tag := strings.ReplaceAll(strings.Trim(q.Written, `"`), " ", `\ `)
			body := fmt.Appendf(nil, "m,turbine=1 power=1,Quality=%s %d\nm,quality=%s,turbine=2 power=1 %[2]d", q.Written, first+sample.Time(i)*sample.Second, tag)
			if status, text := post(withToken, body); status != 204 {
				t.Fatalf("%s: %d %s", q.Written, status, text)
			}
			for turbine := 1; turbine <= 2; turbine++ {
				if p := port.Points(turbine, power, 0)[i]; p.Quality != q.Means {
					t.Errorf("%s reads as %d, not %d", q.Written, p.Quality, q.Means)
				}
			}
		}
	})
}

func TestFailedReadingsWithNoNumber(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		for i, line := range []string{
			`opcua,id=ns\=2;s\=WTUR_W,turbine=1 Quality="StatusBadSensorFailure (0x808C0000)" -6795364578871345152`,
			`power,turbine=1 quality=24i`,
			`m,turbine=1 power="",quality=false`,
		} {
			if status, text, _ := ask(t, port, "POST", withToken, line); status != 204 {
				t.Fatalf("%s: %d %s", line, status, text)
			}
			if p := port.Points(1, power, 0)[i]; !math.IsNaN(p.Value) || p.Quality != sample.Bad {
				t.Errorf("%s gave %+v", line, p)
			}
		}
	})
}

// Telegraf's version 1 output drops a batch on any status from 400 to 499.
func TestTelegrafIsGivenNoReasonToDropABatch(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		status, text, _ := ask(t, port, "POST", "/write?p=too-new", "m,turbine=1 power=1", "User-Agent", "Telegraf/1.39.3 Go/1.26.8")
		if status != 503 || !strings.Contains(text, "not a gateway's token") {
			t.Errorf("with an unknown token: %d %s", status, text)
		}

		const lines = field.MaxReadings/2 + 1000
		var body []byte
		first := sample.Now() - 2*sample.Hour
		for i := range lines {
			body = fmt.Appendf(body, "m,turbine=1 power=%d,Gear_Oil_Temp=60 %d\n", i, first+sample.Time(i)*20*sample.Millisecond)
		}
		status, text, _ = ask(t, port, "POST", withToken, string(body)+"m,turbine=1 nonsense=1")
		if status != 400 || !strings.Contains(text, fmt.Sprintf("1 refused, and the rest kept; point %d:", lines+1)) {
			t.Errorf("with %d bytes: %d %s", len(body), status, text)
		}
		if kept := len(port.Points(1, power, 0)) + len(port.Points(1, oilTemp, 0)); kept != 2*lines {
			t.Errorf("%d samples of %d were kept", kept, 2*lines)
		}
	})
}

func TestAFarmsGatewaysWriteAtOnce(t *testing.T) {
	t.Parallel()
	const gateways = 200
	for name, c := range map[string]struct{ padding, atOnce int }{"small": {0, gateways}, "large": {200 << 10, 64}} {
		t.Run(name, func(t *testing.T) {
			onServer(t, func(t *testing.T, port *ingesttest.Port) {
				port.HoldAcks(true)
				var writers sync.WaitGroup
				var answered atomic.Int64
				first, comment := sample.Now()-sample.Minute, strings.Repeat("#", c.padding)
				for i := range gateways {
					writers.Go(func() {
						body := fmt.Sprintf("%s\nm,turbine=1 power=1 %d", comment, first+sample.Time(i)*20*sample.Millisecond)
						if status, text, _ := ask(t, port, "POST", withToken, body); status != 204 {
							t.Errorf("%d %s", status, text)
						}
						answered.Add(1)
					})
				}
				port.Await(1, power, 0, c.atOnce)
				if n := answered.Load(); n > 0 {
					t.Errorf("%d writes were answered before the disks had them", n)
				}
				port.HoldAcks(false)
				writers.Wait()
				if n := len(port.Points(1, power, 0)); n != gateways {
					t.Errorf("%d samples were kept", n)
				}
			})
		})
	}
}

func TestNoSuccessWithoutTwoDisks(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		port.NoDisk.Store(true)
		if status, text, _ := ask(t, port, "POST", withToken, "m,turbine=1 power=1,nonsense=2"); status != 503 {
			t.Errorf("%d %s", status, text)
		}
	})
}
