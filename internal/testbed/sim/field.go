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

// connection is one connection on a field protocol.
type connection interface {
	// send sends the samples of a span, counts them, and waits for the answer if the protocol has one.
	send(ctx context.Context, span sample.Span) (samples int, err error)
	// taken says how far the edge is known to have taken what was sent on this connection.
	taken(delivered sample.Time) sample.Time
	close()
}

type connector func(ctx context.Context, g *gateway, addr string) (connection, error)

// errRejected marks an answer that says not to send the message again.
var errRejected = errors.New("the farm refused samples")

// fieldOutlet sends one message at a time, oldest first. What falls due meanwhile goes in
// the next message. After a failure it moves to the next edge, and sends again all that was not taken.
type fieldOutlet struct {
	gateway *gateway
	edges   []string
	connect connector

	due  chan struct{}
	stop context.CancelFunc
	done chan struct{}

	mu               sync.Mutex
	edge             string
	backlog          sample.Spans // Not yet taken.
	delivered, taken sample.Time
	counted          sample.Time // Samples up to here are in the gateway's count.
}

func openField(ctx context.Context, g *gateway, edges []string, connect connector) *fieldOutlet {
	o := &fieldOutlet{gateway: g, edges: edges, connect: connect, due: make(chan struct{}, 1), done: make(chan struct{})}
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
	for turn := o.gateway.firstChoice(o.edges); ; turn++ {
		addr := o.edges[turn%len(o.edges)]
		err := o.serve(ctx, addr)
		o.mu.Lock()
		wasInUse := o.edge != ""
		o.edge, o.delivered = "", o.taken
		o.mu.Unlock()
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
	conn, err := o.connect(dialling, g, addr)
	cancel()
	if err != nil {
		return err
	}
	defer conn.close()
	// A first message waits for a sample of every sensor, which a Sparkplug birth needs.
	for least := BatchEvery; ; least = 1 {
		span, err := o.await(ctx, least)
		if err != nil {
			return err
		}
		sending, cancel := context.WithTimeout(ctx, answerWithin)
		samples, err := conn.send(sending, span)
		cancel()
		if errors.Is(err, errRejected) {
			g.all.record(Record{Type: Rejected, Error: err.Error(), Farm: g.Farm, Turbine: g.ID, Gateway: g.number, From: span.From.UTC(), Through: span.To.UTC()})
		} else if err != nil {
			return err
		}
		o.noteDelivery(addr, span, samples, conn.taken(span.To))
	}
}

// await returns the next message's span, once so much time is waiting to be sent.
func (o *fieldOutlet) await(ctx context.Context, least sample.Time) (sample.Span, error) {
	for {
		if waiting := o.waiting(); waiting.Len() >= least {
			span := waiting[0]
			span.To = min(span.To, span.From+longestMessage)
			return span, nil
		}
		select {
		case <-o.due:
		case <-ctx.Done():
			return sample.Span{}, ctx.Err()
		}
	}
}

func (o *fieldOutlet) waiting() sample.Spans {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.backlog.Clip(sample.Span{From: o.delivered, To: sample.Forever})
}

func (o *fieldOutlet) noteDelivery(addr string, span sample.Span, samples int, taken sample.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if span.To > o.counted {
		o.counted = span.To
		o.gateway.samples.Add(int64(samples))
	}
	o.edge, o.delivered, o.taken = addr, span.To, max(o.taken, taken)
	o.backlog = o.backlog.Clip(sample.Span{From: o.taken, To: sample.Forever})
}

func (o *fieldOutlet) status() status {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := status{edge: o.edge}
	if o.delivered > 0 {
		s.delivered = o.delivered.UTC()
	}
	if o.taken > 0 {
		s.acknowledged = o.taken.UTC()
	}
	return s
}

func (o *fieldOutlet) close(ctx context.Context) {
	for len(o.waiting()) > 0 && ctx.Err() == nil {
		chans.Sleep(ctx, 10*time.Millisecond)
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
