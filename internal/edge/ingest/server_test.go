package ingest_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestBadInputGetsAClearErrorAndHarmsNothingElse(t *testing.T) {
	const start = 946_684_700 * sample.Second // 100 s before a bubble's clock starts.
	batch := func(from, to sample.Time, runs ...sample.Run) []byte {
		b := batchproto.Batch{Span: sample.Span{From: start + from, To: start + to}}
		for _, r := range runs {
			r.Start, r.Sensors, r.Count = start+r.Start, 1, max(1, r.Count)
			r.Values = make([]byte, 4*r.Count)
			b.Runs = r.Append(b.Runs)
		}
		return b.Append(nil)
	}
	cut := batch(100, 200, sample.Run{Start: 150})
	cut[3]--
	for name, c := range map[string]struct {
		send       []byte
		code, says string
		kept       int
	}{
		"oversized":             {[]byte{1, 0, 0, 0, 'B'}, batchproto.CodeMalformed, "over the limit", 1},
		"cut short":             {cut[:len(cut)-1], batchproto.CodeMalformed, "cut short", 1},
		"outside":               {batch(100, 200, sample.Run{Start: 150, Count: 3, Step: 30}), batchproto.CodeMalformed, "outside", 1},
		"overflowing":           {batch(100, 200, sample.Run{Start: 150, Count: 5, Step: 1 << 62}), batchproto.CodeMalformed, "outside", 1},
		"not rising":            {batch(100, 200, sample.Run{Start: 150}, sample.Run{Start: 150}), batchproto.CodeMalformed, "don't rise", 1},
		"hole":                  {batch(120, 200), batchproto.CodeMalformed, "last one ended", 1},
		"future":                {batch(100, sample.Hour), batchproto.CodeFuture, "ahead", 1},
		"a second hello":        {[]byte{0, 0, 0, 1, 'H'}, batchproto.CodeMalformed, "not expected", 1},
		"after an unknown type": {append([]byte{0, 0, 0, 1, 'X'}, batch(120, 200)...), batchproto.CodeMalformed, "last one ended", 1},
		"unknown sensor":        {batch(100, 200, sample.Run{First: 6, Start: 150}, sample.Run{Start: 160}), batchproto.CodeUnknownSensor, "index 6", 2},
		"another's kind":        {batch(100, 200, sample.Run{Kind: 6, Start: 150}), batchproto.CodeUnknownSensor, "kind 6", 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				site := ingesttest.NewFarm(t, catalog.Reference(1, 1)).Serve(1)
				conn, err := site.Dial(t.Context(), "edge-1")
				must(t, err)
				defer conn.Close()
				out := batchproto.AppendJSON(nil, batchproto.TypeHello, batchproto.Hello{Version: 1, Turbine: 1, Components: []string{"gearbox"}})
				out = append(batchproto.AppendTimes(out, batchproto.TypeOpen), batch(0, 100, sample.Run{Start: 50})...)
				_, err = conn.Write(append(out, c.send...))
				must(t, err)
				var refusal batchproto.Error
				for reader := (batchproto.Reader{From: conn}); refusal.Code == ""; {
					typ, body, err := reader.Next()
					if must(t, err); typ == batchproto.TypeError {
						must(t, json.Unmarshal(body, &refusal))
					}
				}
				if refusal.Code != c.code || !strings.Contains(refusal.Message, c.says) {
					t.Errorf("got %+v", refusal)
				}
				if kept, counted := len(site.Points(1, 0, 0)), site.Counters.Read()[ingest.Counter{Protocol: "batch", Reason: c.code}]; kept != c.kept || counted != 1 {
					t.Errorf("%d samples kept, %d refusals counted", kept, counted)
				}
			})
		})
	}
}

// serveTLS starts an edge of farm 1 on loopback, and returns a way to publish to it.
func serveTLS(t testing.TB, farm *ingesttest.Farm) func(ctx context.Context, id trust.Identity, turbine int) (*client.Publisher, error) {
	authority, err := trust.NewAuthority()
	must(t, err)
	edge, err := authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge-1"})
	must(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	quiet, done := slog.New(slog.DiscardHandler), make(chan struct{})
	go func() {
		defer close(done)
		ingest.Serve(t.Context(), l, &ingesttest.Edge{Farm: farm}, ingest.Options{Farm: 1, Credentials: edge, Counters: new(ingest.Counters), Log: quiet})
	}()
	t.Cleanup(func() { <-done })
	return func(ctx context.Context, id trust.Identity, turbine int) (*client.Publisher, error) {
		creds, err := authority.Issue(id)
		must(t, err)
		return client.Publish(ctx, client.PublishOptions{Edges: []string{l.Addr().String()}, TLS: creds.ClientConfig(), Turbine: turbine, Log: quiet})
	}
}

func TestAGatewaySendsOnlyForItsOwnTurbines(t *testing.T) {
	farm := ingesttest.NewFarm(t, catalog.Reference(2, 3))
	publish := serveTLS(t, farm)
	own := trust.Identity{Role: trust.Gateway, Farm: 1, Name: "g", Turbines: []int{2}}
	for _, id := range []trust.Identity{own, {Role: trust.Gateway, Farm: 2, Name: "g"}} {
		if _, err := publish(t.Context(), id, 3); err == nil || !strings.Contains(err.Error(), "may not send") {
			t.Errorf("%v for turbine 3: %v", id, err)
		}
	}
	p, err := publish(t.Context(), own, 2)
	must(t, err)
	power, err := p.Sensors("power")
	must(t, err)
	must(t, p.Add(power, time.Now(), 1500))
	must(t, p.Close(t.Context()))
	if points := farm.Points(2, 44, 0); len(points) != 1 || points[0].Value != 1500 {
		t.Errorf("the farm has %v", points)
	}
}

// BenchmarkServe sends a reference turbine's batches through the Go client and TLS.
func BenchmarkServe(b *testing.B) {
	cat := catalog.Reference(1, 1)
	farm := ingesttest.NewFarm(b, cat)
	farm.Discard = true
	p, err := serveTLS(b, farm)(b.Context(), ingesttest.Gateway, 1)
	must(b, err)
	var sets []client.SensorSet
	for _, k := range cat.Kinds {
		s, err := p.Sensors(k.Name)
		must(b, err)
		sets = append(sets, s)
	}
	values, at := make([]float32, 1000), time.Now().Add(-24*time.Hour)
	ingesttest.Cost(b, func() (samples int) {
		for _, s := range sets {
			n := s.Count * int(s.Hz/10)
			must(b, p.AddTable(s, at.Add(1), time.Second/time.Duration(s.Hz), values[:n]))
			samples += n
		}
		at = at.Add(100 * time.Millisecond)
		must(b, p.Flush(at))
		time.Sleep(100 * time.Microsecond) // So that each batch wakes the edge, as in real use.
		return samples
	})
	must(b, p.Close(b.Context()))
}
