package memnet

import (
	"errors"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestStreamWaitsOutACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(1)
		a, b := w.Host("a", trust.Identity{}), w.Host("b", trust.Identity{})
		l := b.Listen("s/1")
		if _, err := w.Host("c", trust.Identity{Farm: 2}).Dial(t.Context(), "b", "s/1"); !errors.Is(err, mtls.ErrRefused) {
			t.Errorf("another farm: %v", err)
		}
		go func() {
			conn, _ := a.Dial(t.Context(), "b", "s/1")
			w.Cut("a", "b")
			_, _ = conn.Write([]byte("hello"))
			a.Close()
		}()
		conn, _ := l.Accept()
		_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("during the cut: %v", err)
		}
		_ = conn.SetReadDeadline(time.Time{})
		time.AfterFunc(time.Minute, w.Heal)
		if got, err := io.ReadAll(conn); string(got) != "hello" || err != nil {
			t.Errorf("after it: %q, %v", got, err)
		}
	})
}

func TestPacketsMeetRateDelayAndLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(1)
		from, to := w.Host("a", trust.Identity{}).ListenPacket(), w.Host("b", trust.Identity{}).ListenPacket()
		w.Set("a", "b", Conditions{Delay: 300 * time.Millisecond, Bits: 8e6, Loss: 0.1})
		packet, start := make([]byte, 1000), time.Now()
		for range 5000 { // A second's worth fits the queue.
			_, _ = from.WriteTo(packet, to.LocalAddr())
		}
		_ = to.SetReadDeadline(start.Add(time.Minute))
		var arrivals []time.Duration
		for {
			if _, _, err := to.ReadFrom(packet); err != nil {
				break
			}
			arrivals = append(arrivals, time.Since(start))
		}
		n := len(arrivals)
		if n < 850 || n > 950 || arrivals[0] < 301*time.Millisecond || arrivals[n-1].Round(100*time.Millisecond) != 1300*time.Millisecond {
			t.Errorf("%d packets, from %v to %v", n, arrivals[0], arrivals[n-1])
		}
	})
}

func TestStreamsTakeTurnsAtASlowMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(1)
		a, b := w.Host("a", trust.Identity{}), w.Host("b", trust.Identity{})
		l := b.Listen("s/1")
		w.Slow([]string{"b"}, Slowness{Turn: time.Second, Bits: 8 * mostServed})
		took, began := make(chan time.Duration), time.Now()
		for _, size := range []int{3 * mostServed, mostServed} {
			go func() {
				conn, _ := a.Dial(t.Context(), "b", "s/1")
				_, _ = conn.Write(make([]byte, size))
			}()
			conn, _ := l.Accept()
			go func() {
				_, _ = io.ReadFull(conn, make([]byte, size))
				took <- time.Since(began).Round(time.Second)
			}()
		}
		if short, long := <-took, <-took; short != 4*time.Second || long != 8*time.Second {
			t.Errorf("they took %v and %v", short, long)
		}
	})
}
