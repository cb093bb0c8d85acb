package simulation

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// batchSender sends through the public Go client.
type batchSender struct {
	*gateway
	publisher *client.Publisher
	skew      atomic.Int64
	sets      map[string]client.SensorSet
	next      map[*sensor]uint64
	flushed   sample.Time
	unacked   []flush
}

type flush struct {
	through  time.Time
	readings []*reading
}

func (g *gateway) startBatch(first sample.Span) (*batchSender, error) {
	b, host := &batchSender{gateway: g, sets: map[string]client.SensorSet{}, next: map[*sensor]uint64{}}, g.host
	b.skew.Store(int64(g.ahead(first.To)))
	options := client.PublishOptions{
		Edges: g.edges, Turbine: g.turbine, Incarnation: g.boot, Log: g.run.log.of(g.addr),
		Clock: func() time.Time { return time.Now().Add(time.Duration(b.skew.Load())) },
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return g.dial(ctx, host, addr, ingestService)
		},
	}
	if len(g.run.habits()) > 1 {
		options.Components = g.components
	}
	var err error
	b.publisher, err = client.Publish(g.run.ctx, options)
	return b, err
}

func (b *batchSender) send(span sample.Span, readings []*reading) error {
	ahead := b.ahead(span.To)
	b.skew.Store(int64(ahead))
	if span.From != b.flushed {
		if err := b.publisher.Resume((span.From + ahead).UTC()); err != nil {
			return err
		}
	}
	for rest := readings; len(rest) > 0; {
		row := rest[:b.rowLength(rest)]
		if err := b.add(row); err != nil {
			return err
		}
		rest = rest[len(row):]
	}
	if err := b.publisher.Flush((span.To + ahead).UTC()); err != nil {
		return err
	}
	status := b.publisher.Status()
	b.run.sent.add(readings, sample.Time(status.Offset))
	readings = append(readings, b.run.sent.noteFlushed(b.gateway, span.To, span.To+ahead+sample.Time(status.Offset))...)
	b.run.sent.markSent(readings, b.free(sample.Now()))
	b.flushed, b.unacked = span.To, append(b.unacked, flush{status.Flushed, readings})
	return nil
}

// rowLength returns how many readings can be added at once: all of a kind's sensors, or one.
func (b *batchSender) rowLength(readings []*reading) int {
	first, count := readings[0], readings[0].sensor.kind.Count
	if b.ownStamps || len(readings) < count {
		return 1
	}
	for i, x := range readings[:count] {
		isAlike := x.sensor.kind == first.sensor.kind && x.taken == first.taken && x.quality == first.quality
		if !isAlike || x.sensor.Sensor != i+1 || b.next[x.sensor] != b.next[first.sensor] {
			return 1
		}
	}
	return count
}

func (b *batchSender) add(row []*reading) error {
	first := row[0]
	set, err := b.set(first.sensor, len(row))
	if err != nil {
		return err
	}
	if lost := first.seq - b.next[first.sensor]; lost > 0 {
		b.publisher.Lose(set, lost)
	}
	var narrow []float32
	var wide []float64
	for _, x := range row {
		narrow, wide = append(narrow, x.value), append(wide, float64(x.value))
		b.next[x.sensor] = x.seq + 1
	}
	kind := first.sensor.kind
	if first.quality == 0 && !b.ownStamps && !kind.OnChange {
		return b.publisher.AddTable(set, first.stamp.UTC(), time.Duration(b.model.Step(kind.ID)), narrow)
	}
	return b.publisher.AddWithQuality(set, first.stamp.UTC(), client.SampleQuality(first.quality), wide...)
}

func (b *batchSender) set(first *sensor, count int) (client.SensorSet, error) {
	name := first.kind.Name
	if count == 1 {
		name = first.kind.SensorName(first.Sensor - 1)
	}
	if set, ok := b.sets[name]; ok {
		return set, nil
	}
	set, err := b.publisher.Sensors(name)
	b.sets[name] = set
	return set, err
}

// collect notes what has been acknowledged since it last looked.
func (b *batchSender) collect() {
	status := b.publisher.Status()
	if status.DroppedBatches > 0 && len(b.unacked) > 0 {
		b.run.sent.refused(fmt.Sprintf("%s had a batch refused by %s", b.addr, b.run.when(sample.Now())))
	}
	for len(b.unacked) > 0 && !b.unacked[0].through.After(status.Acknowledged) {
		b.run.sent.markAcked(b.unacked[0].readings)
		b.unacked = b.unacked[1:]
	}
}

func (b *batchSender) stop() {
	b.collect()
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = b.publisher.Close(ended) // The log says what was not acknowledged.
}
