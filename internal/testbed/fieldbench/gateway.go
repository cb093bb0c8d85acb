package fieldbench

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// gateway sends one turbine, a message at a time, and waits for each answer.
type gateway struct {
	*sim.Turbine
	catalog *catalog.Catalog
	format  Format

	names    []string // As the format spells them. A sensor's place here is its alias.
	messages int
}

// row is what the turbine's sensors read at one time.
type row struct {
	time     sample.Time
	readings []reading
}

type reading struct {
	alias int
	value float32
}

type sender func(topic string, payload []byte) error

func (g *gateway) run(ctx context.Context, addr string, config *tls.Config, batch sample.Time, log *ackLog) error {
	connect := connectHTTP
	if g.format.mqtt {
		connect = connectMQTT
	}
	send, hangUp, err := connect(ctx, addr, config)
	if err != nil {
		return err
	}
	defer hangUp()
	for _, kind := range g.Kinds() {
		for k, i := &g.catalog.Kinds[kind], 0; i < k.Count; i++ {
			g.names = append(g.names, g.format.spell(k.SensorName(i)))
		}
	}
	var payload []byte
	// The turbines' messages are spread evenly over the time that each spans.
	end := g.BatchEnd(sample.Now()) + sample.Time(g.ID)*sim.BatchEvery%batch
	for ; end <= log.measured.To; end += batch {
		rows, samples := g.rows(sample.Span{From: end - batch, To: end})
		var topic string
		topic, payload = g.format.encode(g, payload[:0], rows)
		if !chans.Sleep(ctx, time.Duration(end-sample.Now())) {
			return context.Cause(ctx)
		}
		if err := send(topic, payload); err != nil {
			return fmt.Errorf("turbine %d: %w", g.ID, err)
		}
		g.messages++
		log.add(ack{sample.Now(), sample.Now() - end, samples})
	}
	return nil
}

func (g *gateway) rows(span sample.Span) (rows []row, samples int) {
	var values []byte
	first := 0
	for _, kind := range g.Kinds() {
		for r := range g.Layout(kind, span) {
			values, samples = g.AppendValues(values[:0], kind, r.Start, r.Count), samples+r.Count*r.Sensors
			for i := range r.Count {
				at, found := slices.BinarySearchFunc(rows, r.Time(i), func(have row, t sample.Time) int { return int(have.time - t) })
				if !found {
					rows = slices.Insert(rows, at, row{time: r.Time(i)})
				}
				for sensor := range r.Sensors {
					bits := binary.LittleEndian.Uint32(values[4*(i*r.Sensors+sensor):])
					rows[at].readings = append(rows[at].readings, reading{first + sensor, math.Float32frombits(bits)})
				}
			}
		}
		first += g.catalog.Kinds[kind].Count
	}
	return rows, samples
}

func connectHTTP(ctx context.Context, addr string, config *tls.Config) (sender, func(), error) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	return func(_ string, payload []byte) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+"/api/v2/write", bytes.NewReader(payload))
		if err != nil {
			return err
		}
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusNoContent {
			return fmt.Errorf("status %d: %s", response.StatusCode, text)
		}
		return nil
	}, client.CloseIdleConnections, nil
}

func connectMQTT(ctx context.Context, addr string, config *tls.Config) (sender, func(), error) {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, nil, err
	}
	client := paho.NewClient(paho.ClientConfig{Conn: conn})
	if _, err := client.Connect(ctx, &paho.Connect{CleanStart: true, KeepAlive: 30}); err != nil {
		return nil, nil, err
	}
	return func(topic string, payload []byte) error {
		response, err := client.Publish(ctx, &paho.Publish{Topic: topic, QoS: 1, Payload: payload})
		if response != nil && response.ReasonCode != 0 {
			return fmt.Errorf("refused: %s", response.Properties.ReasonString)
		}
		return err
	}, func() { _ = client.Disconnect(&paho.Disconnect{}) }, nil
}
