package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
	"github.com/windsnap/windsnap/client"
)

// publisher is one boot of a batch gateway, on the public client.
type publisher struct {
	*client.Publisher
	boot    int
	last    record.Time
	waiting []*record.Message // Not yet acknowledged.
}

func (g *gateway) sendBatches(ctx context.Context) error {
	p, err := g.boot(ctx, 0)
	poll := time.NewTicker(20 * time.Millisecond)
	defer poll.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			p.powerOff()
			return nil
		case <-poll.C:
			g.noteAcknowledged(p)
		case m := <-g.sampled:
			if m.Boot != p.boot {
				g.noteAcknowledged(p)
				p.powerOff()
				p, err = g.boot(ctx, m.Boot)
			}
			if err == nil {
				err = p.send(m, g.turbine.Storm)
			}
		}
	}
	return fmt.Errorf("send turbine %d: %w", g.turbine.Number, err)
}

func (g *gateway) boot(ctx context.Context, boot int) (*publisher, error) {
	options := client.PublishOptions{TLS: g.farm.Certified, Turbine: g.turbine.Number, Dial: g.dial, Log: slog.New(slog.DiscardHandler)}
	options.Clock = func() time.Time { return instant(g.now()) }
	for _, edge := range g.farm.Edges {
		options.Edges = append(options.Edges, edge.Ingest)
	}
	p, err := client.Publish(ctx, options)
	return &publisher{Publisher: p, boot: boot}, err
}

// dial gives connections that break when the gateway is cut off.
func (g *gateway) dial(ctx context.Context, address string) (net.Conn, error) {
	if g.isCutOff() {
		return nil, errors.New("the gateway is cut off")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	untilCut := g.timeOf(g.turbine.CutOff.From) - record.Now()
	willBeCut := g.turbine.CutOff != story.Span{} && untilCut > 0
	if err == nil && willBeCut {
		time.AfterFunc(time.Duration(untilCut), func() { conn.Close() })
	}
	return conn, err
}

func (g *gateway) noteAcknowledged(p *publisher) {
	status := p.Status()
	edge := status.Edge
	for _, e := range g.farm.Edges {
		if e.Ingest == edge {
			edge = e.Name
		}
	}
	for len(p.waiting) > 0 && !instant(p.waiting[0].Time).After(status.Acknowledged) {
		p.waiting[0].Taken = record.Now()
		p.waiting[0].TakenBy = edge
		p.waiting = p.waiting[1:]
	}
}

// powerOff closes the publisher without waiting for its last acknowledgements.
func (p *publisher) powerOff() {
	ended, end := context.WithCancel(context.Background())
	end()
	_ = p.Close(ended) // The error only says that it didn't wait.
}

func (p *publisher) send(m *record.Message, withBallast bool) error {
	endsSilence := p.last != 0 && m.Time-p.last > record.Tick
	if endsSilence {
		if err := p.Resume(instant(m.Time - record.Millisecond)); err != nil {
			return err
		}
	}
	p.last = m.Time
	for _, r := range m.Readings {
		set, err := p.Sensors(sensorName(r))
		if err != nil {
			return err
		}
		values := slices.Repeat([]float64{r.Value}, set.Count)
		if err := p.AddWithQuality(set, instant(m.Time), client.SampleQuality(r.Quality), values...); err != nil {
			return err
		}
	}
	if withBallast {
		if err := p.addBallast(m.Time); err != nil {
			return err
		}
	}
	m.Sends = []record.Send{{At: record.Now()}}
	p.waiting = append(p.waiting, m)
	return p.Flush(instant(m.Time))
}

// addBallast adds a tick's ten rows of noise.
func (p *publisher) addBallast(through record.Time) error {
	set, err := p.Sensors(story.Ballast)
	if err != nil {
		return err
	}
	values := make([]float32, 10*set.Count)
	for i := range values {
		values[i] = float32(rand.IntN(200))
	}
	return p.AddTable(set, instant(through-90*record.Millisecond), 10*time.Millisecond, values)
}

func instant(t record.Time) time.Time { return time.Unix(0, int64(t)) }

// sensorName numbers a sensor only where its kind has several.
func sensorName(r record.Reading) string {
	if r.Kind == story.Bearing {
		return fmt.Sprint(r.Kind, " ", r.Sensor)
	}
	return r.Kind
}
