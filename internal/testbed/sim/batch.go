package sim

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// batchOutlet sends through the public client.
type batchOutlet struct {
	gateway   *gateway
	publisher *client.Publisher
	tables    []table
	flushed   sample.Time
	bytes     []byte
	values    []float32
}

// table is sensors that share their times: all of a kind, or one alone.
type table struct {
	kind    sample.KindID
	first   int
	sensors client.SensorSet
	phase   sample.Time
	next    uint64
}

func openBatch(ctx context.Context, g *gateway, incarnation uint32) (*batchOutlet, error) {
	options := g.all.Publish
	options.Turbine, options.Incarnation, options.Dial = g.ID, incarnation, g.dial
	options.Clock = func() time.Time { return time.Now().Add(time.Duration(g.ahead.Load())) }
	if g.model.wiring != OneGateway {
		options.First = options.Edges[g.firstChoice(options.Edges)]
		for _, kind := range g.kinds {
			options.Components = append(options.Components, g.model.cat.Kinds[kind].Component)
		}
		options.Components = slices.Compact(slices.Sorted(slices.Values(options.Components)))
	}
	publisher, err := client.Publish(ctx, options)
	if err != nil {
		return nil, err
	}
	o := &batchOutlet{gateway: g, publisher: publisher}
	for _, id := range g.kinds {
		kind := &g.model.cat.Kinds[id]
		names := []string{kind.Name}
		if g.model.wiring.OwnTimes() {
			names = names[:0]
			for i := range kind.Count {
				names = append(names, kind.SensorName(i))
			}
		}
		for i, name := range names {
			sensors, err := publisher.Sensors(name)
			if err != nil {
				o.close(ctx)
				return nil, err
			}
			o.tables = append(o.tables, table{kind: id, first: i, sensors: sensors, phase: g.Sensor(id, i).phase})
		}
	}
	return o, nil
}

func (o *batchOutlet) send(span sample.Span) error {
	g := o.gateway
	if span.From != o.flushed {
		if err := o.publisher.Resume(g.stamp(span.From).UTC()); err != nil {
			return err
		}
	}
	for i := range o.tables {
		if err := o.add(&o.tables[i], span); err != nil {
			return err
		}
	}
	o.flushed = span.To
	return o.publisher.Flush(g.stamp(span.To).UTC())
}

func (o *batchOutlet) add(t *table, span sample.Span) error {
	g := o.gateway
	for r := range g.layout(t.kind, t.phase, span) {
		if r.Seq != t.next {
			o.publisher.Lose(t.sensors, r.Seq-t.next)
		}
		o.bytes = g.appendTable(o.bytes[:0], t.kind, t.first, t.sensors.Count, r.Start, r.Count)
		o.values = slices.Grow(o.values[:0], len(o.bytes)/4)[:len(o.bytes)/4]
		for i := range o.values {
			o.values[i] = math.Float32frombits(le.Uint32(o.bytes[4*i:]))
		}
		if err := o.publisher.AddTable(t.sensors, g.stamp(r.Start).UTC(), time.Duration(r.Step), o.values); err != nil {
			return err
		}
		t.next = r.Seq + uint64(r.Count)
		g.samples.Add(int64(len(o.values)))
	}
	return nil
}

func (o *batchOutlet) status() status {
	s := o.publisher.Status()
	return status{edge: s.Edge, delivered: s.Acknowledged, acknowledged: s.Acknowledged, droppedBatches: s.DroppedBatches}
}

func (o *batchOutlet) close(ctx context.Context) {
	_ = o.publisher.Close(ctx) // The log's progress shows what was not acknowledged.
}
