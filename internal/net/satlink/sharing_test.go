package satlink

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/link"
)

// twoLinks is a listener behind the standard link, "far", and one in low orbit, "near".
type twoLinks struct {
	*bench
	links    map[string]*link.Link
	unrouted atomic.Bool // The near link has no route.
}

// linkedSocket is a farm's socket, with the link that answers to it take.
type linkedSocket struct {
	*testSocket
	link *link.Link
}

func (s linkedSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	data := slices.Clone(b)
	s.send(data, func() { offer(to.(*testSocket).in, testDatagram{data, s}) })
	return len(b), nil
}

// routingSocket answers over the link that each farm's socket is on.
type routingSocket struct{ *testSocket }

func (s routingSocket) WriteTo(b []byte, addr net.Addr) (int, error) {
	data, to := slices.Clone(b), addr.(linkedSocket)
	to.link.Down.Send(len(b)+link.UDPHeaders, func() { offer(to.in, testDatagram{data, s}) })
	return len(b), nil
}

func newTwoLinks(t *testing.T) *twoLinks {
	b := &twoLinks{
		bench: &bench{t: t, fleet: newFleet(), delays: map[byte][]time.Duration{}},
		links: map[string]*link.Link{"far": must.Get(link.New(link.Standard(), 1)), "near": must.Get(link.New(link.LowOrbit(), 2))},
	}
	b.listener = ListenOver(routingSocket{newSocket(nil)}, b.fleet.hq())
	t.Cleanup(func() {
		_ = b.listener.Close()
		for _, l := range b.links {
			l.Close()
		}
	})
	return b
}

func (b *twoLinks) connect(metered string) {
	open := func(_ context.Context, p Path) (net.PacketConn, net.Addr, error) {
		if p.Name == "near" && b.unrouted.Load() {
			return nil, nil, errors.New("no route")
		}
		return linkedSocket{newSocket(b.links[p.Name].Up), b.links[p.Name]}, b.listener.Addr(), nil
	}
	paths := []Path{{Name: "far", Metered: metered == "far"}, {Name: "near", Metered: metered == "near"}}
	b.farm = must.Get(DialThrough(b.t.Context(), open, "", b.fleet.edge(1), Options{Paths: paths}))
	b.t.Cleanup(func() { _ = b.farm.Close() })
	b.hq = must.Get(b.listener.Accept(b.t.Context()))
	b.record()
	time.Sleep(4 * time.Second)
}

func (b *twoLinks) cut(name string, up, down bool) {
	b.link = b.links[name]
	b.change(func(c *link.Conditions) { c.CutUp, c.CutDown = up, down })
}

func (b *twoLinks) wantDown(name string) {
	b.t.Helper()
	paths := b.farm.Paths()
	if len(paths) != 2 || slices.ContainsFunc(paths, func(p PathState) bool { return p.Up == (p.Name == name) }) {
		b.t.Errorf("paths are %+v, want only %q down", paths, name)
	}
}

func TestLosingEitherLinkLosesNothing(t *testing.T) {
	for _, way := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		inBubble(t, fmt.Sprint(way), func(t *testing.T) {
			b := newTwoLinks(t)
			b.connect("")
			sent := 0
			traffic := func() {
				for range 50 {
					b.send('a', 100, Urgent)
					b.send('t', 5000, Tail)
					b.send('b', 20_000, Bulk)
					sent++
					time.Sleep(100 * time.Millisecond)
				}
			}
			for _, name := range []string{"near", "far", "near"} {
				b.cut(name, way[0], way[1])
				traffic()
				b.wantDown(name)
				b.cut(name, false, false)
				traffic()
				b.wantDown("")
			}
			time.Sleep(5 * time.Second)
			for tag, within := range map[byte]time.Duration{'a': 600 * time.Millisecond, 't': 700 * time.Millisecond, 'b': 5 * time.Second} {
				delays := b.takeDelays(tag)
				if len(delays) != sent {
					t.Fatalf("%c: %d of %d arrived", tag, len(delays), sent)
				}
				t.Logf("%c: median %v, p99 %v, max %v", tag, delays[sent/2], delays[sent*99/100], delays[sent-1])
				if p99 := delays[sent*99/100]; p99 > within {
					t.Errorf("%c: p99 is %v, want %v", tag, p99, within)
				}
			}
		})
	}
}

func TestBulkFillsBothLinks(t *testing.T) {
	inBubble(t, "", func(t *testing.T) {
		b := newTwoLinks(t)
		b.link = b.links["near"]
		b.change(func(c *link.Conditions) { c.Bits, c.Jitter, c.Handovers = 4e6, 0, link.Handovers{} })
		b.connect("")
		if use := b.flood().use(20*time.Second) / 2; use < 0.87 {
			t.Errorf("payload filled %.3f of the two links", use)
		}
	})
}

func TestALinkThatWasDownAtTheDialJoinsLater(t *testing.T) {
	inBubble(t, "", func(t *testing.T) {
		b := newTwoLinks(t)
		b.unrouted.Store(true)
		b.connect("")
		time.Sleep(time.Minute)
		b.wantDown("near")
		b.unrouted.Store(false)
		time.Sleep(3 * time.Second)
		b.cut("far", true, true)
		b.send('b', 500_000, Bulk)
		time.Sleep(10 * time.Second)
		if b.wantDown("far"); b.received.Load() != 500_000 {
			t.Error("the message did not arrive")
		}
	})
}

func TestAMeteredLinkCarriesOnlyAlertsAndCausesUnlessItIsTheLast(t *testing.T) {
	inBubble(t, "", func(t *testing.T) {
		b := newTwoLinks(t)
		b.connect("near")
		const size = 200_000
		try := func(class Class, want bool) {
			t.Helper()
			before := b.links["near"].Stats().Up.Bytes
			b.send('m', size, class)
			time.Sleep(6 * time.Second)
			used := b.links["near"].Stats().Up.Bytes - before
			if arrived := len(b.takeDelays('m')); arrived != 1 || used > 4000 != want {
				t.Errorf("class %d: %d arrived, and the metered link carried %d bytes", class, arrived, used)
			}
		}
		try(Bulk, false)
		try(Tail, false)
		try(Urgent, true)
		try(Tail|Cause, true)
		try(Bulk|Cause, true)
		b.cut("far", true, true)
		try(Bulk, true)
		b.cut("far", false, false)
		time.Sleep(2 * time.Second)
		try(Bulk, false)
	})
}

func TestLinksThatEachWorkOneWayEndTheConnection(t *testing.T) {
	inBubble(t, "", func(t *testing.T) {
		b := newTwoLinks(t)
		b.connect("")
		b.cut("far", true, false)
		b.cut("near", false, true)
		time.Sleep(12 * time.Second)
		if err := b.farm.Send(nil, Urgent, 0); !errors.Is(err, ErrSilent) {
			t.Errorf("got %v, want silence", err)
		}
	})
}
