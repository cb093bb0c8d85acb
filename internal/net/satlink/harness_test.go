package satlink

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/link"
)

// fleet makes credentials.
type fleet struct{ authority *trust.Authority }

func newFleet() fleet { return fleet{must.Get(trust.NewAuthority())} }

func (f fleet) hq() *trust.Credentials {
	return must.Get(f.authority.Issue(trust.Identity{Role: trust.HQ, Name: "hq-1"}))
}

func (f fleet) edge(farm int) *trust.Credentials {
	return must.Get(f.authority.Issue(trust.Identity{Role: trust.Edge, Farm: farm, Name: "edge-1"}))
}

// testSocket is a PacketConn in memory. It is its own address.
type testSocket struct {
	net.PacketConn
	in     chan testDatagram
	closed chan struct{}
	// send carries a datagram, and calls deliver each time that it arrives.
	send func(data []byte, deliver func())
}

type testDatagram struct {
	data []byte
	from net.Addr
}

func newSocket(through *link.Shaper) *testSocket {
	return &testSocket{
		in: make(chan testDatagram, 4096), closed: make(chan struct{}),
		send: func(data []byte, deliver func()) { through.Send(len(data)+link.UDPHeaders, deliver) },
	}
}

func (s *testSocket) Network() string     { return "test" }
func (s *testSocket) String() string      { return "test" }
func (s *testSocket) LocalAddr() net.Addr { return s }
func (s *testSocket) Close() error        { close(s.closed); return nil }

func (s *testSocket) WriteTo(b []byte, addr net.Addr) (int, error) {
	data, to := bytes.Clone(b), addr.(*testSocket)
	s.send(data, func() { offer(to.in, testDatagram{data, s}) })
	return len(b), nil
}

func (s *testSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case d := <-s.in:
		return copy(b, d.data), d.from, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

// bench is a listener behind a link, in virtual time.
type bench struct {
	t        *testing.T
	link     *link.Link
	fleet    fleet
	listener Listener
	farm, hq Conn // Set by connect.

	received atomic.Int64
	mu       sync.Mutex
	delays   map[byte][]time.Duration // By tag.
}

func standard(loss float64) link.Conditions {
	c := link.Standard()
	c.Loss = loss
	return c
}

func newBench(t *testing.T, c link.Conditions, seed uint64) *bench {
	b := &bench{t: t, link: must.Get(link.New(c, seed)), fleet: newFleet(), delays: map[byte][]time.Duration{}}
	b.listener = ListenOver(newSocket(b.link.Down), b.fleet.hq())
	t.Cleanup(func() {
		_ = b.listener.Close()
		b.link.Close()
	})
	return b
}

func (b *bench) dial(socket *testSocket, creds *trust.Credentials, opts Options) (Conn, error) {
	c, err := DialOver(b.t.Context(), socket, b.listener.Addr(), creds, opts)
	if err == nil {
		b.t.Cleanup(func() { _ = c.Close() })
	}
	return c, err
}

func (b *bench) connect(opts Options) *bench {
	b.farm = must.Get(b.dial(newSocket(b.link.Up), b.fleet.edge(1), opts))
	b.hq = must.Get(b.listener.Accept(b.t.Context()))
	return b
}

func (b *bench) change(edit func(*link.Conditions)) {
	c := b.link.Conditions()
	edit(&c)
	if err := b.link.Set(c); err != nil {
		b.t.Fatal(err)
	}
}

// record reads headquarters' end in the background, and notes each message's delay.
func (b *bench) record() *bench {
	go func() {
		for {
			msg, err := b.hq.Receive(context.Background())
			if err != nil {
				return
			}
			b.received.Add(int64(len(msg)))
			b.mu.Lock()
			b.delays[msg[0]] = append(b.delays[msg[0]], time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(msg[1:])))))
			b.mu.Unlock()
		}
	}()
	return b
}

func stamped(tag byte, size int) []byte {
	msg := make([]byte, size)
	msg[0] = tag
	binary.BigEndian.PutUint64(msg[1:], uint64(time.Now().UnixNano()))
	return msg
}

func (b *bench) send(tag byte, size int, class Class) {
	b.t.Helper()
	if err := b.farm.Send(stamped(tag, size), class, 0); err != nil {
		b.t.Fatal(err)
	}
}

// flood keeps a fifth of a second of bulk queued, until the connection ends.
func (b *bench) flood() *bench {
	go func() {
		for {
			for b.farm.Queued(Bulk, 0) < int(b.farm.Rate()/8/5) {
				if b.farm.Send(stamped('b', 16_000), Bulk, 0) != nil {
					return
				}
			}
			select {
			case <-time.After(10 * time.Millisecond):
			case <-b.t.Context().Done():
				return
			}
		}
	}()
	return b
}

// use returns payload over the line's rate during the next span of time.
func (b *bench) use(span time.Duration) float64 {
	before := b.received.Load()
	time.Sleep(span)
	return float64(b.received.Load()-before) * 8 / span.Seconds() / b.link.Conditions().Bits
}

// takeDelays returns those of a tag so far, sorted, and forgets them.
func (b *bench) takeDelays(tag byte) []time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	delays := b.delays[tag]
	delete(b.delays, tag)
	slices.Sort(delays)
	return delays
}
