package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// drainFor is how long a gateway that is going down waits for its last acknowledgement.
const drainFor = 2 * time.Second

// gateway sends its part of one turbine, and follows the script's faults.
type gateway struct {
	*Turbine
	all    *Gateways
	number int // Among the turbine's.
	kinds  []sample.KindID
	made   sample.Time // Guarded by all.making.

	outlet      outlet // Nil while down.
	incarnation uint32

	latest  atomic.Pointer[life]
	ahead   atomic.Int64 // Source time minus true time.
	samples atomic.Int64
}

// outlet is one incarnation's way to the farm.
type outlet interface {
	// send takes the samples of a span, and does not wait for the network.
	send(span sample.Span) error
	status() status
	// close waits until all is acknowledged or ctx ends. The rest is lost.
	close(ctx context.Context)
}

// status is how far a gateway has come.
type status struct {
	edge string
	// delivered is ahead of acknowledged only on a protocol that has no acknowledgement.
	delivered, acknowledged time.Time
	droppedBatches          int
}

// life is an incarnation, and how far those before it came.
type life struct {
	outlet
	before status
}

func newGateway(all *Gateways, t *Turbine, number int) *gateway {
	g := &gateway{Turbine: t, all: all, number: number, made: all.Start}
	for _, kind := range t.Kinds() {
		if t.model.wiring.Gateway(t.model.cat.Kinds[kind].Component) == number {
			g.kinds = append(g.kinds, kind)
		}
	}
	return g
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

func (g *gateway) boot(ctx context.Context, incarnation uint32) error {
	switch wirings[g.model.wiring][g.number].protocol {
	case Batch:
		publisher, err := openBatch(ctx, g, incarnation)
		if err != nil {
			return err
		}
		g.outlet = publisher
	case Sparkplug:
		g.outlet = openField(ctx, g, g.all.MQTT, connectSparkplug)
	case Line:
		g.outlet = openField(ctx, g, g.all.Influx, connectLine)
	case Served:
		g.outlet = &servedOutlet{gateway: g}
	}
	g.incarnation = incarnation
	g.latest.Store(&life{g.outlet, g.status()})
	return nil
}

func (g *gateway) shutDown(ctx context.Context) {
	if g.outlet != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainFor)
		defer cancel()
		g.outlet.close(ctx)
		g.outlet = nil
	}
}

// send hands a span to the outlet, and logs it if it holds an anomaly.
func (g *gateway) send(span sample.Span) error {
	sent := time.Now().UTC()
	if err := g.outlet.send(span); err != nil {
		return err
	}
	shows := func(e Event) bool {
		return !e.reach(BatchEvery).Clip(span).Empty() &&
			slices.ContainsFunc(g.kinds, func(kind sample.KindID) bool { return e.bends(g.model.cat.Kinds[kind].Name) })
	}
	if slices.ContainsFunc(g.Events(), shows) {
		g.all.record(Record{Type: Sent, At: sent, Farm: g.Farm, Turbine: g.ID, Gateway: g.number, From: span.From.UTC(), Through: span.To.UTC()})
	}
	return nil
}

// stamp returns what the source's clock reads at a true time.
func (g *gateway) stamp(t sample.Time) sample.Time { return t + sample.Time(g.ahead.Load()) }

// firstChoice spreads a turbine's gateways over some edges.
func (g *gateway) firstChoice(edges []string) int { return (g.ID + g.number) % len(edges) }

// status covers all incarnations so far.
func (g *gateway) status() (s status) {
	if life := g.latest.Load(); life != nil {
		s = life.status()
		s.droppedBatches += life.before.droppedBatches
		s.delivered, s.acknowledged = cmp.Or(s.delivered, life.before.delivered), cmp.Or(s.acknowledged, life.before.acknowledged)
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
