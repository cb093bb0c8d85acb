package simulation

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// patience is how long a field gateway waits for an edge before it tries the next.
const patience = 3 * time.Second

// errRefused is an answer that says not to send the message again.
var errRefused = errors.New("refused")

// wire is one of the field protocols.
type wire interface {
	// post sends a message to an edge, and returns the readings that now count as acknowledged.
	post(ctx context.Context, addr string, message []*reading) (acked []*reading, err error)
	// hangUp ends the connection, and returns what was posted on it and must be sent again.
	hangUp() (again []*reading)
}

// fieldSender queues readings, and sends one message at a time until some edge takes it.
type fieldSender struct {
	*gateway
	habit      // The gateway's, or that of its second connection.
	connection int
	own        *memnet.Host
	config     *tls.Config
	rng        *rand.Rand
	cancel     func()
	done       chan struct{}

	mu      sync.Mutex
	queue   []*reading // Oldest first.
	mislaid []*reading
	posting []*reading
	wrote   sample.Time // When it last wrote to an edge.
}

func (g *gateway) startField(h habit, connection int) *fieldSender {
	ctx, cancel := context.WithCancel(g.run.ctx)
	f := &fieldSender{
		gateway: g, habit: h, connection: connection, own: g.host, cancel: cancel, done: make(chan struct{}),
		config: g.creds.ClientConfig(trust.Identity{Role: trust.Edge, Farm: g.farm}),
		rng:    rand.New(rand.NewPCG(g.run.seed, uint64(g.booted)+uint64(g.turbine))),
	}
	wires := map[protocol]wire{line: newLineWire(f), mqttJSON: &jsonWire{broker{fieldSender: f}}, sparkplug: &sparkplugWire{broker: broker{fieldSender: f}}}
	go func() {
		defer close(f.done)
		f.work(ctx, wires[g.protocol])
	}()
	return f
}

func (f *fieldSender) send(_ sample.Span, readings []*reading) error {
	if f.untimed {
		f.replace(readings)
		return nil
	}
	f.run.sent.add(readings, 0)
	f.enqueue(readings)
	return nil
}

func (f *fieldSender) collect() {}

func (f *fieldSender) stop() {
	f.cancel()
	<-f.done
}

func (f *fieldSender) enqueue(readings []*reading) {
	f.mu.Lock()
	defer f.mu.Unlock()
	isLater := len(f.queue) == 0 || !slices.ContainsFunc(readings, func(x *reading) bool { return x.taken < f.queue[len(f.queue)-1].taken })
	unsorted := len(f.queue)
	if !isLater {
		unsorted = 0
	}
	f.queue = append(f.queue, readings...)
	slices.SortStableFunc(f.queue[unsorted:], func(a, b *reading) int { return cmp.Compare(a.taken, b.taken) })
}

// dequeue returns the next message, and whether more is waiting.
func (f *fieldSender) dequeue() (message []*reading, more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.exchanges.Empty() {
		f.exchange()
	}
	if !f.mislays.Empty() {
		f.mislay()
	}
	ready := len(f.queue)
	isHolding := f.holdsIn.Has(f.run.now()) || f.holdsIn.Empty() && f.run.now() < 2*f.holds
	for f.holds > 0 && isHolding && ready > 0 && f.queue[ready-1].taken > sample.Now()-f.holds {
		ready--
	}
	size := min(ready, cmp.Or(f.most, 1000))
	var first int
	switch f.backlog {
	case newestFirst:
		first = ready - size
	case anyOrder:
		first = f.rng.IntN(ready - size + 1)
	}
	message = slices.Clone(f.queue[first : first+size])
	f.queue = slices.Delete(f.queue, first, first+size)
	return message, ready > size
}

func (f *fieldSender) work(ctx context.Context, w wire) {
	defer w.hangUp()
	edge := f.turbine + f.kinds[0][0].Kind + f.connection
	f.connected[f.connection].Store(int64(edge))
	every := cmp.Or(f.every, 100*milli)
	isRenewed := f.renewsAt == 0
	for ctx.Err() == nil {
		if !isRenewed && f.run.now() >= f.renewsAt {
			f.renew(w)
			isRenewed = true
		}
		message, more := f.dequeue()
		for !f.try(ctx, w, f.edges[edge%len(f.edges)], message) && ctx.Err() == nil {
			if f.untimed {
				message = f.again(message)
			}
			f.enqueue(w.hangUp())
			edge = f.nextEdge(edge)
			chans.Sleep(ctx, 100*time.Millisecond)
		}
		if f.roams {
			edge++
		}
		if !more { // It wakes just after the gateway has read its sensors.
			chans.Sleep(ctx, time.Duration(every-(sample.Now()-f.model.Phase-milli)%every))
		}
	}
}

// try reports whether a message is done with.
func (f *fieldSender) try(ctx context.Context, w wire, addr string, message []*reading) bool {
	if f.isCutOff() {
		return false
	}
	attempt, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := sample.Now()
	f.mu.Lock()
	f.posting = message
	f.mu.Unlock()
	if f.isStranger {
		f.run.sent.note(message, func(x *reading) { x.byStranger = true })
	}
	acked, err := w.post(attempt, addr, message)
	if f.untimed {
		f.noteArrival(message, began)
	}
	f.run.sent.markAcked(acked)
	if errors.Is(err, errRefused) {
		f.run.sent.markAbandoned(message)
		f.run.sent.refused(fmt.Sprintf("at %s, %s answered %s, for its samples taken from %s to %s: %v",
			f.run.when(sample.Now()), addr, f.addr, f.run.when(message[0].taken), f.run.when(message[len(message)-1].taken), err))
		return true
	}
	if err != nil && ctx.Err() == nil {
		f.run.log.of(f.addr).Info("moving on", "from", addr, "error", err)
		f.noteLeftUnread(addr, message, began)
	}
	return err == nil
}

// noteLeftUnread takes a message that is given up. If its edge is frozen, that will read it all the same.
func (f *fieldSender) noteLeftUnread(addr string, message []*reading, began sample.Time) {
	machine := slices.Index(f.edges, addr) + 1
	for _, p := range f.run.faults {
		frozen := sample.Span{From: f.run.origin + p.at, To: f.run.origin + p.at + p.length}
		if p.kind == pause && p.farm == f.farm && p.machine == machine && frozen.Has(sample.Now()) {
			f.run.sent.markLeftUnread(message, began, frozen.To)
		}
	}
}

func (f *fieldSender) connect(ctx context.Context, addr, service string) (net.Conn, error) {
	conn, err := f.dial(ctx, f.own, addr, service)
	if err != nil {
		return nil, err
	}
	secure := tls.Client(conn, f.config)
	if err := secure.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return timedConn{secure, f, conn.(scriptedConn).Conn.(memnet.Watched)}, nil
}

// moments splits a message where the time or the quality changes, or a sensor comes again.
func moments(message []*reading) (all [][]*reading) {
	for len(message) > 0 {
		first, has := message[0], map[*sensor]bool{}
		n := slices.IndexFunc(message, func(x *reading) bool {
			isAgain := has[x.sensor]
			has[x.sensor] = true
			return x.stamp != first.stamp || x.quality != first.quality || isAgain
		})
		if n < 0 {
			n = len(message)
		}
		all, message = append(all, message[:n]), message[n:]
	}
	return all
}

func (x *reading) name() string { return x.sensor.kind.SensorName(x.sensor.Sensor - 1) }
