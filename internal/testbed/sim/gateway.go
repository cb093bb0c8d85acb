package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// drainFor is how long a gateway that is going down waits for its last acknowledgement.
const drainFor = 2 * time.Second

// gateway sends one turbine through the public client.
type gateway struct {
	*Turbine
	all  *Gateways
	made sample.Time // Guarded by all.making.

	publisher   *client.Publisher // Nil while down.
	incarnation uint32
	kinds       []gatewayKind
	flushed     sample.Time
	bytes       []byte
	values      []float32

	latest  atomic.Pointer[client.Publisher]
	before  atomic.Pointer[client.PublisherStatus] // Of the incarnations before.
	ahead   atomic.Int64                           // Source time minus true time.
	samples atomic.Int64
}

type gatewayKind struct {
	id      sample.KindID
	sensors client.SensorSet
	next    uint64
}

func (g *gateway) run(ctx context.Context) error {
	defer g.shutDown(ctx)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		span := sample.Span{From: g.made, To: g.BatchEnd(g.made + 1)}
		if wait := span.To - sample.Now(); wait > 0 {
			timer.Reset(time.Duration(wait))
			select {
			case <-ctx.Done():
			case <-timer.C:
			}
		}
		if g.all.Dawdle != nil {
			g.all.Dawdle()
		}
		if ctx.Err() != nil {
			return nil
		}
		g.all.making.RLock()
		g.made = span.To
		g.all.making.RUnlock()
		if err := g.step(ctx, span); err != nil && ctx.Err() == nil {
			return fmt.Errorf("turbine %d: %w", g.ID, err)
		}
	}
}

// step sends one batch's span, apart from where the script has the source down.
func (g *gateway) step(ctx context.Context, span sample.Span) error {
	var down sample.Spans
	var powerOff bool
	for _, e := range g.Events() {
		if e.stopsSource() {
			down = down.Add(e.span().Clip(span))
			powerOff = powerOff || e.Type != Silence && e.span().Has(span.To)
		}
	}
	g.ahead.Store(int64(g.SourceTime(span.To) - span.To))
	for _, part := range down.Holes(span) {
		if incarnation, _ := g.bootBefore(part.To); incarnation != g.incarnation {
			g.shutDown(ctx)
			if err := g.boot(ctx, incarnation); err != nil {
				return err
			}
		}
		if err := g.send(part); err != nil {
			return err
		}
	}
	if powerOff {
		g.shutDown(ctx)
	}
	return nil
}

func (g *gateway) boot(ctx context.Context, incarnation uint32) (err error) {
	options := g.all.Publish
	options.Turbine, options.Incarnation, options.Dial = g.ID, incarnation, g.dial
	options.Clock = func() time.Time { return time.Now().Add(time.Duration(g.ahead.Load())) }
	if g.publisher, err = client.Publish(ctx, options); err != nil {
		return err
	}
	before := g.status()
	g.before.Store(&before)
	g.latest.Store(g.publisher)
	g.incarnation, g.kinds, g.flushed = incarnation, nil, 0
	for _, id := range g.Kinds() {
		sensors, err := g.publisher.Sensors(g.model.cat.Kinds[id].Name)
		if err != nil {
			return err
		}
		g.kinds = append(g.kinds, gatewayKind{id: id, sensors: sensors})
	}
	return nil
}

func (g *gateway) shutDown(ctx context.Context) {
	if g.publisher != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainFor)
		defer cancel()
		_ = g.publisher.Close(ctx) // The log's progress shows what was not acknowledged.
		g.publisher = nil
	}
}

func (g *gateway) send(span sample.Span) error {
	stamp := func(t sample.Time) time.Time { return (t + sample.Time(g.ahead.Load())).UTC() }
	if span.From != g.flushed {
		if err := g.publisher.Resume(stamp(span.From)); err != nil {
			return err
		}
	}
	samples := 0
	for i := range g.kinds {
		k := &g.kinds[i]
		for r := range g.Layout(k.id, span) {
			if r.Seq != k.next {
				g.publisher.Lose(k.sensors, r.Seq-k.next)
			}
			g.bytes = g.AppendValues(g.bytes[:0], k.id, r.Start, r.Count)
			g.values = slices.Grow(g.values[:0], len(g.bytes)/4)[:len(g.bytes)/4]
			for i := range g.values {
				g.values[i] = math.Float32frombits(le.Uint32(g.bytes[4*i:]))
			}
			if err := g.publisher.AddTable(k.sensors, stamp(r.Start), time.Duration(r.Step), g.values); err != nil {
				return err
			}
			k.next, samples = r.Seq+uint64(r.Count), samples+len(g.values)
		}
	}
	sent := time.Now().UTC()
	if err := g.publisher.Flush(stamp(span.To)); err != nil {
		return err
	}
	g.flushed = span.To
	g.samples.Add(int64(samples))
	if slices.ContainsFunc(g.Events(), func(e Event) bool { return e.isAnomaly() && !e.reach(BatchEvery).Clip(span).Empty() }) {
		g.all.record(Record{Type: Sent, At: sent, Farm: g.Farm, Turbine: g.ID, From: span.From.UTC(), Through: span.To.UTC()})
	}
	return nil
}

// status covers all incarnations so far.
func (g *gateway) status() (s client.PublisherStatus) {
	if p := g.latest.Load(); p != nil {
		before := g.before.Load()
		s = p.Status()
		s.DroppedBatches += before.DroppedBatches
		if s.Acknowledged.IsZero() {
			s.Acknowledged = before.Acknowledged
		}
	}
	return s
}

// liveSince returns when the script last let the gateway send again. That is after now
// if it is down or cut off.
func (g *gateway) liveSince(now sample.Time) (since sample.Time) {
	for _, e := range g.Events() {
		if e.At <= now && (e.stopsSource() || e.Type == Outage) {
			since = max(since, e.At+e.For)
		}
	}
	return since
}

var errOutage = errors.New("the script has cut this gateway off")

func (g *gateway) cutOff() bool {
	now := sample.Now()
	return slices.ContainsFunc(g.Events(), func(e Event) bool { return e.Type == Outage && e.span().Has(now) })
}

func (g *gateway) dial(ctx context.Context, addr string) (conn net.Conn, err error) {
	switch {
	case g.cutOff():
		return nil, errOutage
	case g.all.Publish.Dial != nil:
		conn, err = g.all.Publish.Dial(ctx, addr)
	default:
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	return scriptedConn{conn, g}, err
}

// scriptedConn fails when an outage begins.
type scriptedConn struct {
	net.Conn
	gateway *gateway
}

func (c scriptedConn) Write(p []byte) (int, error) {
	if c.gateway.cutOff() {
		return 0, errOutage
	}
	return c.Conn.Write(p)
}
