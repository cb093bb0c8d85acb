package sim

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// longestMessage keeps a message of the fastest turbine's backlog under the farm's 4 MiB.
	longestMessage = 500 * sample.Millisecond
	// answerWithin is how long a gateway waits for an edge before it tries the next.
	answerWithin = 5 * time.Second
	retryAfter   = 100 * time.Millisecond
)

// message is the samples of a span. One from aside is older than some that were sent before it.
type message struct {
	sample.Span
	isFromAside bool
}

// connection is one connection on a field protocol.
type connection interface {
	// send sends a message, counts its samples, and waits for the answer if the protocol has one.
	send(ctx context.Context, m message) (samples int, err error)
	// taken says how far the edge is known to have taken the live samples that were sent on this connection.
	taken(delivered sample.Time) sample.Time
	close()
}

type connector func(ctx context.Context, g *gateway, addr, name string) (connection, error)

// errRejected marks an answer that says not to send the message again.
var errRejected = errors.New("the farm refused samples")

// fieldOutlet sends one message at a time, oldest first but for what it sets aside. What falls due meanwhile goes in
// the next message. After a failure it moves to the next edge, and sends again all that was not taken.
type fieldOutlet struct {
	gateway *gateway
	rota    *rota
	number  int // Among its gateway's connections. Only the first counts samples.
	connect connector

	due  chan struct{}
	stop context.CancelFunc
	done chan struct{}

	mu               sync.Mutex
	edge             string
	backlog          sample.Spans // Not yet taken.
	delivered, taken sample.Time
	aside            aside
	counted          sample.Spans // Their samples are in the gateway's count.
}

func startField(ctx context.Context, g *gateway, edges *rota, number int, connect connector) *fieldOutlet {
	o := &fieldOutlet{gateway: g, rota: edges, number: number, connect: connect, due: make(chan struct{}, 1), done: make(chan struct{})}
	ctx, o.stop = context.WithCancel(context.WithoutCancel(ctx))
	go o.run(ctx)
	return o
}

func (o *fieldOutlet) send(span sample.Span) error {
	o.mu.Lock()
	o.backlog = o.backlog.Add(span)
	o.mu.Unlock()
	select {
	case o.due <- struct{}{}:
	default:
	}
	return nil
}

func (o *fieldOutlet) run(ctx context.Context) {
	defer close(o.done)
	for ; ; o.rota.moveOn(o.number) {
		addr, began := o.rota.edge(o.number), time.Now()
		err := o.serve(ctx, addr)
		o.mu.Lock()
		wasInUse := o.edge != ""
		o.edge, o.delivered, o.aside.sent = "", o.taken, nil
		owedFrom := before(o.backlog, sample.Now())
		o.mu.Unlock()
		if g := o.gateway; ctx.Err() == nil && (wasInUse || time.Since(began) >= answerWithin) {
			g.all.record(Record{Type: Left, Error: err.Error(), Farm: g.Farm, Turbine: g.ID, Gateway: g.number, Edge: addr, From: owedFrom.UTC()})
		}
		if !chans.Sleep(ctx, retryAfter) {
			return
		}
		if log := o.gateway.all.Publish.Log; wasInUse && log != nil {
			log.Warn("gateway leaves an edge", "turbine", o.gateway.ID, "edge", addr, "cause", err)
		}
	}
}

// serve sends to one edge until that fails.
func (o *fieldOutlet) serve(ctx context.Context, addr string) error {
	g := o.gateway
	dialling, cancel := context.WithTimeout(ctx, answerWithin)
	conn, err := o.connect(dialling, g, addr, o.name())
	cancel()
	if err != nil {
		return err
	}
	defer conn.close()
	// A first message waits for a sample of every sensor, which a Sparkplug birth needs.
	for least := BatchEvery; ; least = 1 {
		m, err := o.await(ctx, least)
		if err != nil {
			return err
		}
		sending, cancel := context.WithTimeout(ctx, answerWithin)
		samples, err := conn.send(sending, m)
		cancel()
		if errors.Is(err, errRejected) {
			g.all.record(Record{Type: Rejected, Error: err.Error(), Farm: g.Farm, Turbine: g.ID, Gateway: g.number, From: m.From.UTC(), Through: m.To.UTC()})
		} else if err != nil {
			return err
		}
		o.noteDelivery(addr, m, samples, conn)
	}
}

// await returns the next message, once so much time is waiting to be sent. A connection's first is never from aside.
func (o *fieldOutlet) await(ctx context.Context, least sample.Time) (message, error) {
	for {
		live, old := o.waiting()
		switch {
		case live.Len() >= least:
			return message{Span: firstMessage(live)}, nil
		case len(old) > 0 && least == 1:
			return message{firstMessage(old), true}, nil
		}
		select {
		case <-o.due:
		case <-ctx.Done():
			return message{}, ctx.Err()
		}
	}
}

func firstMessage(waiting sample.Spans) sample.Span {
	return sample.Span{From: waiting[0].From, To: min(waiting[0].To, waiting[0].From+longestMessage)}
}

// waiting returns what is still to be sent: in order, and from aside.
func (o *fieldOutlet) waiting() (live, old sample.Spans) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if kept := o.backlog.Clip(sample.Span{To: o.gateway.liveFrom(sample.Now())}); len(kept) > 0 {
		o.backlog, o.aside.owed = o.backlog.Minus(kept), o.aside.owed.Union(kept)
	}
	return o.backlog.Clip(sample.Span{From: o.delivered, To: sample.Forever}), o.aside.unsent()
}

func (o *fieldOutlet) noteDelivery(addr string, m message, samples int, conn connection) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.number == 0 && !o.counted.Covers(m.Span) {
		o.counted = o.counted.Add(m.Span)
		o.gateway.samples.Add(int64(samples))
	}
	if m.isFromAside {
		o.aside.sent = append(o.aside.sent, sentAside{m.Span, o.delivered})
		return
	}
	o.edge, o.delivered, o.taken = addr, m.To, max(o.taken, conn.taken(m.To))
	o.backlog = o.backlog.Clip(sample.Span{From: o.taken, To: sample.Forever})
	o.aside.liveTaken(o.taken)
}

// status goes only as far as nothing is owed.
func (o *fieldOutlet) status() status {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := status{edge: o.edge}
	if o.delivered > 0 {
		s.delivered = before(o.aside.unsent(), o.delivered).UTC()
	}
	if o.taken > 0 {
		s.acknowledged = before(o.aside.owed, o.taken).UTC()
	}
	return s
}

func (o *fieldOutlet) close(ctx context.Context) {
	for {
		if live, old := o.waiting(); len(live)+len(old) == 0 || !chans.Sleep(ctx, 10*time.Millisecond) {
			break
		}
	}
	o.stop()
	<-o.done
}

// namedSensor is a sensor, with its name in the catalogue.
type namedSensor struct {
	Sensor
	name string
}

func (g *gateway) sensors() (all []namedSensor) {
	for _, id := range g.kinds {
		kind := &g.model.cat.Kinds[id]
		for i := range kind.Count {
			all = append(all, namedSensor{g.Sensor(id, i), kind.SensorName(i)})
		}
	}
	return all
}
