package satlink

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/link"
)

// These tests run in virtual time, so the machine's speed plays no part.

func inBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, test)
	})
}

func TestBulkFillsTheLink(t *testing.T) {
	for name, c := range map[string]struct {
		edit  func(*link.Conditions)
		least float64
	}{
		"no loss":     {func(c *link.Conditions) { c.Loss = 0 }, 0.93},
		"standard":    {func(*link.Conditions) {}, 0.92},
		"2% loss":     {func(c *link.Conditions) { c.Loss = 0.02 }, 0.90},
		"5% loss":     {func(c *link.Conditions) { c.Loss = 0.05 }, 0.85},
		"jitter":      {func(c *link.Conditions) { c.Jitter = 30 * time.Millisecond }, 0.85},
		"much jitter": {func(c *link.Conditions) { c.Jitter = 100 * time.Millisecond }, 0.7},
		"small queue": {func(c *link.Conditions) { c.QueueBytes = 10_000 }, 0.8},
		"slow":        {func(c *link.Conditions) { c.Bits = 256e3 }, 0.8},
		"fast":        {func(c *link.Conditions) { c.Bits, c.QueueBytes = 20e6, 1e6 }, 0.85},
		"near":        {func(c *link.Conditions) { c.RoundTrip = 20 * time.Millisecond }, 0.9},
	} {
		inBubble(t, name, func(t *testing.T) {
			conditions := link.Standard()
			c.edit(&conditions)
			b := newBench(t, conditions, 1).connect(Options{}).record().flood()
			use := b.use(time.Minute)
			t.Logf("use %.3f, rate %.2f Mbps, %+v", use, b.farm.Rate()/1e6, b.link.Stats().Up)
			if use < c.least {
				t.Errorf("payload filled %.3f of the link from the start, want %.2f", use, c.least)
			}
		})
	}
}

func TestAlertsPassBulk(t *testing.T) {
	for _, loss := range []float64{0.005, 0.02} {
		inBubble(t, fmt.Sprint(loss), func(t *testing.T) {
			b := newBench(t, standard(loss), 2).connect(Options{}).record().flood()
			for i := range 600 {
				b.send('a', 100, Urgent)
				if i%20 == 10 {
					b.send('s', 100_000, Urgent)
				}
				time.Sleep(200 * time.Millisecond)
			}
			time.Sleep(time.Second)
			for tag, count := range map[byte]int{'a': 600, 's': 30} {
				delays := b.takeDelays(tag)
				if len(delays) != count {
					t.Fatalf("%d of %d arrived", len(delays), count)
				}
				t.Logf("%c: median %v, max %v", tag, delays[count/2], delays[count-1])
				if delays[count-1] >= time.Second {
					t.Errorf("an alert took %v, the 300 ms of travel included", delays[count-1])
				}
			}
		})
	}
}

// At most one burst in a hundred may. Bulk is planned for one in 170, and a seed doesn't fix
// how messages fall into packets, so it takes thousands of bursts to tell those rates apart.
func TestBurstsSeldomWaitForASecondTry(t *testing.T) {
	for _, c := range []struct {
		class  Class
		busy   bool
		loss   float64
		bursts int
	}{{Tail, false, 0.005, 200}, {Tail, true, 0.005, 200}, {Tail, true, 0.02, 200}, {Bulk, false, 0.005, 2000}, {Bulk, false, 0.02, 2000}} {
		inBubble(t, fmt.Sprint(c), func(t *testing.T) {
			b := newBench(t, standard(c.loss), 3).connect(Options{}).record()
			if c.busy {
				b.flood()
			}
			random, late := rand.New(rand.NewPCG(1, 2)), 0
			var worst time.Duration
			for range c.bursts {
				for range 20 {
					b.send('t', 50+random.IntN(1950), c.class)
				}
				time.Sleep(800 * time.Millisecond)
				if delays := b.takeDelays('t'); len(delays) < 20 {
					late++
					time.Sleep(3 * time.Second)
					b.takeDelays('t')
				} else {
					worst = max(worst, delays[19])
				}
			}
			t.Logf("%d late, the others within %v; %+v", late, worst, b.link.Stats().Up)
			if late > c.bursts/100 {
				t.Errorf("%d of %d bursts took longer than one trip", late, c.bursts)
			}
		})
	}
}

func TestFollowsAFadeAndTheRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, link.Standard(), 4).connect(Options{}).record().flood()
		time.Sleep(10 * time.Second)
		for _, bits := range []float64{1e6, 4e6, 3.4e6, 2e6, 4e6} {
			b.change(func(c *link.Conditions) { c.Bits = bits })
			first := b.use(5 * time.Second)
			b.send('a', 100, Urgent)
			use, delay := b.use(20*time.Second), b.takeDelays('a')[0]
			t.Logf("%.1f Mbps: use %.3f then %.3f, rate %.2f, alert %v", bits/1e6, first, use, b.farm.Rate()/1e6, delay)
			if rate := b.farm.Rate(); use < 0.9 || delay > 600*time.Millisecond || rate < 0.9*bits || rate > 1.1*bits {
				t.Errorf("not settled 5 s after a change to %.0f bits a second", bits)
			}
		}
	})
}

func TestKnowsTheRateBeforeTheFirstBurstAndAfterARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, link.Standard(), 5).connect(Options{}).record()
		for _, rest := range []time.Duration{time.Second, 10 * time.Minute} {
			time.Sleep(rest)
			rate := b.farm.Rate()
			b.send('t', 150_000, Tail)
			time.Sleep(2 * time.Second)
			if delay := b.takeDelays('t')[0]; delay > 700*time.Millisecond || rate < 3.6e6 || rate > 4.4e6 {
				t.Errorf("after %v the rate was %.0f, and 150 kB took %v", rest, rate, delay)
			}
		}
		if up := b.link.Stats().Up; up.Bytes > 600_000 {
			t.Errorf("300 kB and ten idle minutes cost %d bytes", up.Bytes)
		}
	})
}

func TestObeysMaxBits(t *testing.T) {
	for _, limit := range []float64{0.5e6, 2e6} {
		inBubble(t, fmt.Sprint(limit), func(t *testing.T) {
			b := newBench(t, link.Standard(), 6).connect(Options{MaxBits: limit}).record().flood()
			time.Sleep(2 * time.Second)
			for range 20 {
				before := b.link.Stats().Up.Bytes
				b.send('a', 10_000, Urgent)
				time.Sleep(time.Second)
				if bits := float64(b.link.Stats().Up.Bytes-before) * 8; bits > 1.03*limit || bits < 0.9*limit {
					t.Fatalf("sent %.0f bits in a second", bits)
				}
			}
		})
	}
}

func TestSmallMessagesSharePackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, standard(0), 7).connect(Options{}).record()
		time.Sleep(time.Second)
		before := b.link.Stats().Up.Packets
		for range 6000 {
			b.send('t', 20, Bulk)
		}
		time.Sleep(2 * time.Second)
		if got, packets := len(b.takeDelays('t')), b.link.Stats().Up.Packets-before; got != 6000 || packets > 200 {
			t.Errorf("%d of 6000 messages arrived, in %d packets", got, packets)
		}
	})
}

// A fade, or a machine that stalls during a probe, leaves a low estimate behind.
func TestAnIdleLinkForgetsALowRate(t *testing.T) {
	for name, slowFor := range map[string]time.Duration{"a bad first probe": time.Second, "a long fade": 5 * time.Minute} {
		for seed := range uint64(10) {
			inBubble(t, name, func(t *testing.T) {
				slow := standard(0.02)
				slow.Bits = 1e6
				b := newBench(t, slow, seed).connect(Options{}).record()
				time.Sleep(slowFor)
				if up := b.link.Stats().Up; up.Bytes > 400_000 {
					t.Errorf("waiting for a faster link cost %d bytes", up.Bytes)
				}
				b.change(func(c *link.Conditions) { c.Bits = 4e6 })
				time.Sleep(min(10*slowFor, 40*time.Second))
				rate := b.farm.Rate()
				b.send('s', 100_000, Urgent)
				time.Sleep(3 * time.Second)
				delay := b.takeDelays('s')[0]
				if t.Logf("rate %.2f Mbps, storm %v", rate/1e6, delay); delay > 700*time.Millisecond {
					t.Error("the storm's alerts were held back")
				}
			})
		}
	}
}

// A fade that comes while little is being sent shows only in the next backlog.
func TestBacklogFindsAnUnseenFadeWithoutDelayingAlerts(t *testing.T) {
	for _, trickle := range []int{0, 3000, 6000} { // Bytes in each 100 ms.
		for seed := range uint64(10) {
			inBubble(t, fmt.Sprint(trickle), func(t *testing.T) {
				b := newBench(t, link.Standard(), seed).connect(Options{}).record()
				for i := range 100 {
					if time.Sleep(100 * time.Millisecond); i == 60 {
						b.change(func(c *link.Conditions) { c.Bits = 1e6 })
					}
					if trickle > 0 {
						b.send('t', trickle, Bulk)
					}
				}
				b.flood()
				for range 100 {
					b.send('a', 100, Urgent)
					time.Sleep(50 * time.Millisecond)
				}
				worst := slices.Max(b.takeDelays('a'))
				if t.Logf("the slowest alert took %v", worst); worst > 1300*time.Millisecond {
					t.Error("the backlog filled the modem's queue")
				}
			})
		}
	}
}
