package satlink

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// exchange sends random messages, and checks that each arrives once and intact.
func exchange(t *testing.T, from, to Conn, seed byte, count int) {
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	want := map[[32]byte]int{}
	for range count {
		msg := make([]byte, random.IntN(1<<random.IntN(17)))
		_, _ = source.Read(msg)
		want[sha256.Sum256(msg)]++
		if err := from.Send(msg, Class(random.IntN(classes)), random.Int64N(5)); err != nil {
			t.Error(err)
			return
		}
		if random.IntN(10) == 0 {
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		}
	}
	for range count {
		msg, err := to.Receive(t.Context())
		if want[sha256.Sum256(msg)]--; err != nil || want[sha256.Sum256(msg)] < 0 {
			t.Errorf("got %d bytes that were not sent, or an error: %v", len(msg), err)
			return
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if msg, err := to.Receive(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("after the last message: %d bytes, %v", len(msg), err)
	}
	sender := from.(*conn)
	sender.mu.Lock()
	defer sender.mu.Unlock()
	if q := &sender.session.queue; q.held != 0 || q.unsent() != 0 {
		t.Errorf("the sender still holds %d bytes, %d of them unsent", q.held, q.unsent())
	}
}

func TestEachMessageArrivesOnceOnAnUglyLink(t *testing.T) {
	for seed := range byte(8) {
		inBubble(t, fmt.Sprint(seed), func(t *testing.T) {
			c := standard(0.02 * float64(seed))
			c.Duplicate, c.Jitter = 0.05, time.Duration(seed%4)*40*time.Millisecond
			b := newBench(t, c, uint64(seed)).connect(Options{})
			done := make(chan struct{})
			go func() {
				defer close(done)
				exchange(t, b.hq, b.farm, seed+100, 300)
			}()
			exchange(t, b.farm, b.hq, seed, 300)
			<-done
		})
	}
}

func TestOrderAndQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, standard(0), 1).connect(Options{})
		b.send('z', 500_000, Bulk)
		time.Sleep(100 * time.Millisecond)
		for _, m := range []struct {
			tag   byte
			class Class
			rank  int64
		}{{'u', Urgent, 9}, {'t', Tail, 0}, {'y', Bulk, -1}, {'x', Bulk, -2}, {'Y', Bulk, -1}, {'!', Bulk, 1}} {
			_ = b.farm.Send(stamped(m.tag, 30_000), m.class, m.rank)
		}
		if got := b.farm.Queued(Bulk, -2); got > 90_000 || got < 80_000 {
			t.Errorf("Queued is %d, want three messages' worth", got)
		}
		if got := b.farm.Queued(Urgent, 8); got != 0 {
			t.Errorf("Queued is %d before the first message", got)
		}
		var order []byte
		for range 7 {
			order = append(order, must.Get(b.hq.Receive(t.Context()))[0])
		}
		if string(order) != "utxyYz!" {
			t.Errorf("arrived as %s", order)
		}
	})
}

func TestConnectsInOneRoundTripDespiteLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, standard(0.02), 1)
		creds := b.fleet.edge(7)
		for range 100 {
			start := time.Now()
			farm := must.Get(b.dial(newSocket(b.link.Up), creds, Options{}))
			_ = farm.Send([]byte("alert"), Urgent, 0)
			hq := must.Get(b.listener.Accept(t.Context()))
			if msg := must.Get(hq.Receive(t.Context())); string(msg) != "alert" || time.Since(start) > 1200*time.Millisecond {
				t.Fatalf("%q arrived %v after dialling", msg, time.Since(start))
			}
			if hq.Peer().Farm != 7 || farm.Peer().Role != trust.HQ {
				t.Fatalf("the peers are %v and %v", hq.Peer(), farm.Peer())
			}
			_ = farm.Close()
			time.Sleep(time.Second)
		}
	})
}

func TestRefusesStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, link.Standard(), 1)
		if _, err := b.dial(newSocket(b.link.Up), newFleet().edge(1), Options{}); err == nil {
			t.Error("an edge accepted another fleet's headquarters")
		}
		gateway := must.Get(b.fleet.authority.Issue(trust.Identity{Role: trust.Gateway, Farm: 1, Name: "gateway"}))
		notAnEdge := must.Get(b.fleet.authority.Issue(trust.Identity{Role: trust.HQ, Name: "hq-2"}))
		for _, creds := range []*trust.Credentials{gateway, notAnEdge} {
			_, err := must.Get(b.dial(newSocket(b.link.Up), creds, Options{})).Receive(t.Context())
			if err == nil || !strings.Contains(err.Error(), "refused") {
				t.Errorf("%v: got %v", creds.Identity(), err)
			}
		}
		newer := newSocket(b.link.Up)
		_, _ = newer.WriteTo([]byte{(version+1)<<4 | byte(kindHello), 0, 0, 0, 1, 0, 1, 0}, b.listener.Addr())
		reply := (<-newer.in).data
		if h, _ := parseHeader(reply); !strings.Contains(refusalError(h, reply).Error(), "speaks version 1") {
			t.Errorf("a newer version got %v", reply)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if c, err := b.listener.Accept(ctx); err == nil {
			t.Errorf("accepted %v", c.Peer())
		}
	})
}

func TestNothingIsReadableOrChangeableOnTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, standard(0), 1)
		secret := bytes.Repeat([]byte("gearbox "), 20_000)
		socket := newSocket(b.link.Up)
		send := socket.send
		var count atomic.Int64
		socket.send = func(data []byte, deliver func()) {
			if bytes.Contains(data, secret[:8]) || bytes.Contains(data, []byte("edge-1")) || len(data) > maxDatagram {
				t.Errorf("a datagram of %d bytes shows its content or is too long", len(data))
			}
			if n := int(count.Add(1)); n%10 == 0 && kind(data[0]&15) == kindData {
				data[n*7%len(data)] ^= 1
			}
			send(data, deliver)
		}
		_ = must.Get(b.dial(socket, b.fleet.edge(1), Options{})).Send(secret, Bulk, 0)
		if got := must.Get(must.Get(b.listener.Accept(t.Context())).Receive(t.Context())); !bytes.Equal(got, secret) {
			t.Error("the message changed")
		}
	})
}

func TestBothEndsNoticeACut(t *testing.T) {
	for _, cut := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		inBubble(t, fmt.Sprint(cut), func(t *testing.T) {
			b := newBench(t, link.Standard(), 1).connect(Options{})
			time.Sleep(5 * time.Second)
			b.change(func(c *link.Conditions) { c.CutUp, c.CutDown = cut[0], cut[1] })
			start := time.Now()
			for _, c := range []Conn{b.farm, b.hq} {
				if _, err := c.Receive(t.Context()); !errors.Is(err, ErrSilent) || time.Since(start) > 3700*time.Millisecond {
					t.Errorf("got %v after %v", err, time.Since(start))
				}
				if err := c.Send(nil, Bulk, 0); err == nil {
					t.Error("Send worked on a dead connection")
				}
			}
			if _, err := b.dial(newSocket(b.link.Up), b.fleet.edge(1), Options{}); !errors.Is(err, ErrSilent) {
				t.Errorf("dialling through the cut gave %v", err)
			}
		})
	}
}

func TestSurvivesLossShortOutagesAndDeepFades(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, standard(0.1), 1).connect(Options{}).record()
		time.Sleep(10 * time.Minute)
		b.flood().change(func(c *link.Conditions) { c.Loss = 0.005 })
		for _, trouble := range []func(*link.Conditions){
			func(c *link.Conditions) { c.CutUp, c.CutDown = true, true },
			func(c *link.Conditions) { c.CutUp = true },
			func(c *link.Conditions) { c.Bits = 128e3 },
			func(c *link.Conditions) { c.Loss = 0.5 },
		} {
			time.Sleep(5 * time.Second)
			b.change(trouble)
			time.Sleep(2 * time.Second)
			b.change(func(c *link.Conditions) { *c = link.Standard() })
			first := b.use(6 * time.Second)
			if use := b.use(5 * time.Second); use < 0.9 {
				t.Errorf("after the trouble, payload filled %.2f of the link and then %.2f", first, use)
			}
		}
	})
}

func TestASlowReaderHoldsBackAllButUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, link.Conditions{Bits: 200e6, RoundTrip: 10 * time.Millisecond, QueueBytes: 4e6}, 1).connect(Options{})
		for range 30 {
			b.send('b', 1<<20, Bulk)
		}
		time.Sleep(20 * time.Second)
		if left := b.farm.Queued(Bulk, 0); left < 8<<20 {
			t.Errorf("only %d bytes were held back", left)
		}
		b.send('a', 100, Urgent)
		time.Sleep(time.Second)
		if tag := must.Get(b.hq.Receive(t.Context()))[0]; tag != 'a' {
			t.Errorf("the first message is %c", tag)
		}
		for range 30 {
			must.Get(b.hq.Receive(t.Context()))
		}
	})
}

func TestOneSocketServesAHundredFarms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, link.Conditions{Bits: 1e9, RoundTrip: 600 * time.Millisecond, QueueBytes: 1e8, Loss: 0.005}, 1)
		for farm := 1; farm <= 100; farm++ {
			go func() {
				_ = must.Get(b.dial(newSocket(b.link.Up), b.fleet.edge(farm), Options{})).Send(stamped(byte(farm), 50_000), Bulk, 0)
			}()
		}
		seen := map[int]bool{}
		for range 100 {
			c := must.Get(b.listener.Accept(t.Context()))
			seen[c.Peer().Farm] = true
			if msg := must.Get(c.Receive(t.Context())); int(msg[0]) != c.Peer().Farm {
				t.Errorf("farm %d's message came from %v", msg[0], c.Peer())
			}
		}
		if len(seen) != 100 {
			t.Errorf("%d farms connected", len(seen))
		}
	})
}

func overLoopback(t testing.TB) (farm, hq Conn) {
	f := newFleet()
	listener := must.Get(Listen("127.0.0.1:0", f.hq()))
	t.Cleanup(func() { _ = listener.Close() })
	farm = must.Get(Dial(t.Context(), listener.Addr().String(), f.edge(1), Options{}))
	t.Cleanup(func() { _ = farm.Close() })
	return farm, must.Get(listener.Accept(t.Context()))
}

func TestTheLargestMessageOverRealSockets(t *testing.T) {
	farm, hq := overLoopback(t)
	msg := make([]byte, MaxMessage+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(msg)
	if err := farm.Send(msg, Bulk, 0); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a message over the limit gave %v", err)
	}
	if err := farm.Send(msg[1:], Bulk, 0); err != nil {
		t.Fatal(err)
	}
	if err := farm.Send(msg[1:], Bulk, 0); !errors.Is(err, ErrFull) {
		t.Errorf("a full queue gave %v", err)
	}
	if got, err := hq.Receive(t.Context()); err != nil || !bytes.Equal(got, msg[1:]) {
		t.Fatalf("got %d bytes, %v", len(got), err)
	}
	_ = farm.Close()
	if _, err := hq.Receive(t.Context()); !errors.Is(err, errPeerClosed) {
		t.Errorf("after the farm closed: %v", err)
	}
}

func BenchmarkLoopback(b *testing.B) {
	farm, hq := overLoopback(b)
	msg := make([]byte, 1<<20)
	b.SetBytes(int64(len(msg)))
	b.ReportAllocs()
	for range 8 {
		_ = farm.Send(msg, Bulk, 0)
	}
	for b.Loop() {
		_ = farm.Send(msg, Bulk, 0)
		must.Get(hq.Receive(b.Context()))
	}
}

func TestFollowsTheFarmToANewAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, f := memnet.New(1), newFleet()
		hq, nat := world.Host("10.0.0.1:7300", f.hq().Identity()), world.Host("10.0.1.1:1", f.edge(1).Identity())
		moved := world.Host("10.0.1.1:2", f.edge(1).Identity())
		listener := ListenOver(hq.ListenPacket(), f.hq())
		socket := &movingSocket{}
		socket.moveTo(nat.ListenPacket())
		farm := must.Get(DialOver(t.Context(), socket, listener.Addr(), f.edge(1), Options{}))
		accepted := must.Get(listener.Accept(t.Context()))
		socket.moveTo(moved.ListenPacket())
		exchange(t, accepted, farm, 1, 20)
		_, _ = farm.Close(), listener.Close()
		for _, host := range []*memnet.Host{hq, nat, moved} {
			host.Close()
		}
	})
}

// movingSocket is a socket behind a NAT that changes its port.
type movingSocket struct {
	net.PacketConn
	now atomic.Pointer[net.PacketConn]
}

func (s *movingSocket) moveTo(socket net.PacketConn) {
	if old := s.now.Swap(&socket); old != nil {
		_ = (*old).Close()
	}
}

func (s *movingSocket) ReadFrom(b []byte) (int, net.Addr, error) { return (*s.now.Load()).ReadFrom(b) }
func (s *movingSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	return (*s.now.Load()).WriteTo(b, to)
}
func (s *movingSocket) Close() error { return (*s.now.Load()).Close() }

// The way up is cut, so all that the farm still hears shows nothing of what it has sent since.
func TestOnlyAnAnswerVouchesForTheOtherEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, standard(0), 1).connect(Options{})
		time.Sleep(5 * time.Second)
		if age := time.Since(b.farm.Vouched()); age < 600*time.Millisecond || age > 600*time.Millisecond+2*heartbeat {
			t.Errorf("on an idle link, the last packet to be answered is %v old", age)
		}
		cut := time.Now()
		b.change(func(c *link.Conditions) { c.CutUp = true })
		if time.Sleep(2 * time.Second); b.farm.Silence() > heartbeat || b.farm.Vouched().After(cut) {
			t.Errorf("the other end was heard %v ago, and is vouched for until %v after the cut", b.farm.Silence(), b.farm.Vouched().Sub(cut))
		}
	})
}
