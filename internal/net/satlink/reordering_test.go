package satlink

import (
	"flag"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/link"
)

var firstSeed = flag.Uint64("seed", 1, "the seed of the links that change")

func TestFollowsALinkThatReordersAndChanges(t *testing.T) {
	steady := func(bits float64, jitter time.Duration) func(*link.Conditions) {
		return func(c *link.Conditions) {
			c.Bits, c.Loss, c.Jitter, c.Handovers = bits, 0.005, jitter, link.Handovers{}
		}
	}
	for _, c := range []struct {
		name  string
		edit  func(*link.Conditions)
		lasts time.Duration
		least float64
	}{
		{"low orbit", func(*link.Conditions) {}, time.Minute, 0.85},
		{"changing delay", func(c *link.Conditions) { c.Handovers.TopRoundTrip = 200 * time.Millisecond }, time.Minute, 0.8},
		{"fast", steady(50e6, 15*time.Millisecond), 20 * time.Second, 0.85},
		{"fast in order", steady(50e6, 0), 20 * time.Second, 0.9},
		{"standard", func(c *link.Conditions) { *c = link.Standard() }, time.Minute, 0.9},
	} {
		inBubble(t, c.name, func(t *testing.T) {
			conditions := link.LowOrbit()
			c.edit(&conditions)
			b := newBench(t, conditions, *firstSeed).connect(Options{}).record().flood()
			began := time.Now()
			for time.Since(began) < c.lasts {
				b.send('a', 100, Urgent)
				b.send('t', 2000, Tail)
				time.Sleep(247 * time.Millisecond)
			}
			capacity := conditions.Capacity(*firstSeed, began, time.Now()) / 8
			use, up := float64(b.received.Load())/capacity, b.link.Stats().Up
			alerts, ends := b.takeDelays('a'), b.takeDelays('t')
			t.Logf("%s: payload %.3f, line %.3f, dropped %.3f; alerts' median %v, ends' p99 %v", c.name, use, float64(up.Bytes)/capacity,
				float64(up.DroppedBytes)/capacity, alerts[len(alerts)/2].Round(time.Millisecond), ends[len(ends)*99/100].Round(time.Millisecond))
			if use < c.least {
				t.Errorf("payload filled %.3f of the link, want %.2f", use, c.least)
			}
		})
	}
}

func TestFollowsAShortPathThatBecomesLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conditions := link.LowOrbit()
		conditions.Handovers = link.Handovers{}
		b := newBench(t, conditions, *firstSeed).connect(Options{}).record().flood()
		time.Sleep(3 * time.Second)
		b.change(func(c *link.Conditions) { c.RoundTrip = 300 * time.Millisecond })
		use := b.use(15 * time.Second)
		if t.Logf("payload %.3f", use); use < 0.8 {
			t.Error("the sender held back")
		}
	})
}

func TestWhatAHandoverLosesSoonFollowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conditions := link.LowOrbit()
		conditions.Handovers.Every, conditions.Handovers.Epoch = 5*time.Second, time.Now().UnixNano()
		b := newBench(t, conditions, *firstSeed).connect(Options{}).record()
		for i := range time.Duration(40) {
			time.Sleep(time.Until(time.Unix(0, conditions.Handovers.Epoch).Add((i+1)*conditions.Handovers.Every + 2*i*time.Millisecond)))
			b.send('t', 2000, Tail)
		}
		worst := slices.Max(b.takeDelays('t'))
		if t.Logf("the slowest took %v", worst); worst > 250*time.Millisecond {
			t.Error("it waited for a heartbeat")
		}
	})
}
