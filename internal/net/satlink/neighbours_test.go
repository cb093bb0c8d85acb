package satlink

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/link"
)

// These tests have links that differ from the standard one in kind.

// connectThrough connects with filter in front of the farm's side of the link.
func (b *bench) connectThrough(filter func(size int, pass func())) *bench {
	socket := newSocket(b.link.Up)
	send := socket.send
	var mu sync.Mutex
	socket.send = func(data []byte, deliver func()) {
		mu.Lock()
		defer mu.Unlock()
		filter(len(data)+ipHeaders, func() { send(data, deliver) })
	}
	b.farm = must.Get(b.dial(socket, b.fleet.edge(1), Options{}))
	b.hq = must.Get(b.listener.Accept(b.t.Context()))
	return b
}

// expect sends an alert every 200 ms for a minute, and checks them and the bulk beside them.
func (b *bench) expect(leastMbps float64, worstAlert time.Duration) {
	b.t.Helper()
	before := b.received.Load()
	for range 300 {
		b.send('a', 200, Urgent)
		time.Sleep(200 * time.Millisecond)
	}
	mbps := float64(b.received.Load()-before) * 8 / 60e6
	time.Sleep(3 * time.Second)
	delays := b.takeDelays('a')
	b.t.Logf("%.2f Mbps of payload; alerts took %v, and at worst %v", mbps, delays[150], delays[299])
	if mbps < leastMbps || delays[299] > worstAlert {
		b.t.Errorf("want %.2f Mbps and %v", leastMbps, worstAlert)
	}
}

// wideOpen leaves the shaping to a filter.
var wideOpen = link.Conditions{Bits: 1e9, RoundTrip: 600 * time.Millisecond, QueueBytes: 1e7, Loss: 0.005}

func TestLossInBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, bad := rand.New(rand.NewPCG(1, 1)), false
		newBench(t, standard(0), 1).connectThrough(func(_ int, pass func()) {
			if bad = random.Float64() < map[bool]float64{false: 0.018, true: 0.355}[bad]; !bad {
				pass()
			}
		}).record().flood().expect(3.5, time.Second)
	})
}

// A token bucket passes a burst faster than it can go on.
func TestShaperWithAnAllowanceForBursts(t *testing.T) {
	for name, allowance := range map[string]time.Duration{"32 kB": 64 * time.Millisecond, "125 kB": 250 * time.Millisecond} {
		inBubble(t, name, func(t *testing.T) {
			var free time.Time
			newBench(t, wideOpen, 1).connectThrough(func(size int, pass func()) {
				if wait := max(time.Until(free), -allowance); wait < 500*time.Millisecond {
					free = time.Now().Add(wait + time.Duration(size)*2*time.Microsecond)
					time.AfterFunc(max(time.Until(free), 0), pass)
				}
			}).record().flood().expect(3.5, time.Second)
		})
	}
}

// A terminal that shares a carrier sends only in its slots.
func TestSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frame = 40 * time.Millisecond
		var free time.Time
		newBench(t, wideOpen, 1).connectThrough(func(size int, pass func()) {
			if wait := max(time.Until(free), 0); wait < 500*time.Millisecond {
				free = time.Now().Add(wait + time.Duration(size)*2*time.Microsecond)
				slot := free.Truncate(frame).Add(frame)
				time.AfterFunc(time.Until(slot)+free.Sub(slot.Add(-frame))/100, pass)
			}
		}).record().flood().expect(3.4, time.Second)
	})
}

func TestSharesWithSteadyTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, link.Standard(), 1).connect(Options{}).record().flood()
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(8 * time.Millisecond) {
				b.link.Up.Send(1500, func() {}) // 1.5 Mbps.
			}
		}()
		t.Cleanup(func() { time.Sleep(time.Second) })
		b.expect(2.1, time.Second)
	})
}

func TestALongerPathIsNotAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, link.Standard(), 1).connect(Options{}).record().flood()
		time.Sleep(5 * time.Second)
		b.change(func(c *link.Conditions) { c.RoundTrip += 200 * time.Millisecond })
		b.expect(2.9, time.Second)
	})
}

// The least delay must not creep up with a queue that never empties.
func TestTheQueueStaysShortForMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, link.Standard(), 1).connect(Options{}).record().flood()
		time.Sleep(90 * time.Second)
		b.expect(3.7, 450*time.Millisecond)
	})
}
