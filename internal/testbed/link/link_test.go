package link

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

func start(t *testing.T, c Conditions) *Link {
	l := must.Get(New(c, 1))
	t.Cleanup(l.Close)
	return l
}

// quick is a link for tests that run in real time.
var quick = Conditions{Bits: 100e6, RoundTrip: 20 * time.Millisecond, QueueBytes: 100_000}

func TestRateDelayQueueAndFade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := Conditions{Bits: 8e6, RoundTrip: 600 * time.Millisecond, QueueBytes: 4000}
		l, began := start(t, c), time.Now()
		arrived := make(chan time.Duration, 9)
		for range 5 { // Each takes 1 ms, and the last does not fit.
			l.Up.Send(1000, func() { arrived <- time.Since(began) / time.Millisecond })
		}
		time.Sleep(2 * time.Millisecond)
		c.Bits = 8e5
		if err := l.Set(c); err != nil {
			t.Fatal(err)
		}
		if got := []time.Duration{<-arrived, <-arrived, <-arrived, <-arrived}; !slices.Equal(got, []time.Duration{301, 302, 312, 322}) {
			t.Errorf("arrived after %d ms", got)
		}
		want := Counts{Packets: 4, Bytes: 4000, DroppedPackets: 1, DroppedBytes: 1000, Busy: 22 * time.Millisecond, PeakQueueBytes: 4000}
		if got := l.Stats(); got != (Stats{Up: want}) {
			t.Errorf("counted %+v", got)
		}
	})
}

func TestLossAndOneWayCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, Conditions{Bits: 1e9, QueueBytes: 1e8, Loss: 0.02, CutDown: true})
		up, down := make(chan bool, 20_000), make(chan bool, 20_000)
		for range 20_000 {
			l.Up.Send(100, func() { up <- true })
			l.Down.Send(100, func() { down <- true })
		}
		time.Sleep(time.Second)
		if lost := 20_000 - len(up); lost < 320 || lost > 480 || int64(lost) != l.Stats().Up.LostPackets || len(down) > 0 {
			t.Errorf("%d were lost going up, and %d passed the cut", lost, len(down))
		}
	})
}

func echoUDP(socket net.PacketConn) {
	buf := make([]byte, mtu)
	for {
		n, from, err := socket.ReadFrom(buf)
		if err != nil {
			return
		}
		_, _ = socket.WriteTo(buf[:n], from)
	}
}

func roundTrip(t *testing.T, c net.Conn, text string) {
	t.Helper()
	defer c.Close()
	began, buf := time.Now(), make([]byte, mtu)
	_ = c.SetDeadline(began.Add(20 * time.Second))
	must.Get(io.WriteString(c, text))
	if n, err := c.Read(buf); err != nil || string(buf[:n]) != text || time.Since(began) < quick.RoundTrip {
		t.Errorf("got %q after %v: %v", buf[:n], time.Since(began), err)
	}
}

func TestUDPRelayAndControl(t *testing.T) {
	l, hq := start(t, quick), must.Get(net.ListenPacket("udp", "127.0.0.1:0"))
	defer hq.Close()
	go echoUDP(hq)
	relay := must.Get(l.RelayUDP("127.0.0.1:0", hq.LocalAddr().String())).String()
	roundTrip(t, must.Get(net.Dial("udp", relay)), "one")
	roundTrip(t, must.Get(net.Dial("udp", relay)), "two")

	client := Client{Addr: must.Get(l.ServeControl("127.0.0.1:0")).String()}
	if got := must.Get(client.Stats(t.Context())); got.Up.Bytes != 2*(3+UDPHeaders) || got.Down.Packets != 2 {
		t.Errorf("counted %+v", got)
	}
	fade := func(bits float64) error { return client.patch(t.Context(), map[string]float64{"bits": bits}) }
	if err := errors.Join(client.Set(t.Context(), Standard()), fade(1e6), client.Cut(t.Context(), false, true)); err != nil {
		t.Fatal(err)
	}
	if err := fade(0); err == nil || !strings.Contains(err.Error(), "the rate must be") {
		t.Errorf("a rate of zero gave %v", err)
	}
	want := Standard()
	want.Bits, want.CutDown = 1e6, true
	if got := must.Get(call[Conditions](t.Context(), client, http.MethodGet, "conditions", nil)); got != want {
		t.Errorf("the conditions are %+v", got)
	}
	if _, err := l.ServeControl(":0"); err == nil {
		t.Error("the control API listens beyond loopback")
	}
}

func TestTCPRelayLosesNothing(t *testing.T) {
	c := quick
	c.Loss, c.Jitter = 0.2, 10*time.Millisecond
	l, hq := start(t, c), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer hq.Close()
	go func() {
		conn := must.Get(hq.Accept())
		defer conn.Close()
		_, _ = io.Copy(conn, conn)
	}()
	farm := must.Get(net.Dial("tcp", must.Get(l.RelayTCP("127.0.0.1:0", hq.Addr().String())).String()))
	defer farm.Close()
	sent := make([]byte, 1<<20)
	must.Get(rand.NewChaCha8([32]byte{}).Read(sent))
	go func() {
		_, _ = farm.Write(sent)
		_ = farm.(*net.TCPConn).CloseWrite()
	}()
	if got := must.Get(io.ReadAll(farm)); !bytes.Equal(got, sent) || l.Stats().Up.ByteLevelBytes < 1<<20 {
		t.Errorf("%d bytes came back: %+v", len(got), l.Stats())
	}
}

func TestTunnel(t *testing.T) {
	l := start(t, quick)
	inFarm, inHQ, err := l.Tunnel("", "")
	if runtime.GOOS != "linux" || errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		t.Skip("needs Linux, root and /dev/net/tun:", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	var hq net.PacketConn
	var farm net.Conn
	if err := errors.Join(
		inHQ(func() (err error) { hq, err = net.ListenPacket("udp", HQIP+":7"); return err }),
		inFarm(func() (err error) { farm, err = net.Dial("udp", HQIP+":7"); return err }),
	); err != nil {
		t.Fatal(err)
	}
	defer hq.Close()
	go echoUDP(hq)
	roundTrip(t, farm, "through")
}
