package mesh

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

func TestAMessageThatIsKeptStaysAsItCameAndKeepsNoOther(t *testing.T) {
	for _, to := range []string{"a", "b"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			var work sync.WaitGroup
			var kept [][]byte
			var dropped []weak.Pointer[byte]
			world := memnet.New(1)
			start := func(name string) *Mesh {
				m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
				m.Handle(KeepCopy, func(_ string, body []byte) { dropped = append(dropped, weak.Make(&body[0])) })
				m.Handle(SourcePush, func(_ string, body []byte) { kept = append(kept, body) })
				work.Go(func() { m.Run(ctx, func() map[string]string { return map[string]string{"a": "a", "b": "b"} }) })
				return m
			}
			a, _ := start("a"), start("b")
			const frames = 10
			for n := range byte(frames) {
				time.Sleep(time.Second)
				a.Send(to, KeepCopy, OnBeat, func(dst []byte) []byte { return append(dst, make([]byte, 100<<10)...) })
				a.Send(to, SourcePush, Now, func(dst []byte) []byte { return append(dst, bytes.Repeat([]byte{n}, 100)...) })
			}
			time.Sleep(time.Second)
			cancel()
			work.Wait()
			if runtime.GC(); len(kept) != frames || len(dropped) != frames {
				t.Fatalf("%s has got %d and %d messages", to, len(kept), len(dropped))
			}
			for n, body := range kept {
				if !bytes.Equal(body, bytes.Repeat([]byte{byte(n)}, 100)) || dropped[n].Value() != nil {
					t.Errorf("%s has %v of frame %d, and the rest of it: %t", to, body[:4], n, dropped[n].Value() != nil)
				}
			}
		})
	}
}

// forgetful is a network whose firewall can forget the connections that have been made through it.
type forgetful struct {
	mtls.Network
	forgotten atomic.Int64 // How often it has.
}

type tracked struct {
	net.Conn
	through *forgetful
	since   int64
}

func (n *forgetful) Dial(ctx context.Context, addr, service string, also ...mtls.Filter) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr, service, also...)
	return tracked{conn, n, n.forgotten.Load()}, err
}

func (c tracked) Peer() trust.Identity { return mtls.Peer(c.Conn) }

func (c tracked) Write(p []byte) (int, error) {
	if c.through.forgotten.Load() > c.since {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAnEdgeThatIsHeardAndDoesNotHearIsDialledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var work sync.WaitGroup
		t.Cleanup(work.Wait)
		world := memnet.New(1)
		start := func(name string) (*Mesh, *forgetful) {
			network := &forgetful{Network: world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name})}
			m := New(name, 1, network, slog.New(slog.DiscardHandler))
			work.Go(func() { m.Run(t.Context(), func() map[string]string { return map[string]string{"a": "a", "b": "b"} }) })
			return m, network
		}
		a, firewall := start("a")
		start("b")
		time.Sleep(time.Second)
		firewall.forgotten.Add(1)
		if time.Sleep(3 * time.Second); a.Reachable("b") {
			t.Fatal("it is still in reach")
		}
		if time.Sleep(10 * time.Second); !a.Reachable("b") {
			t.Error("it stays out of reach")
		}
	})
}
