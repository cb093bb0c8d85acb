package mqtt

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Each of many nodes loses a message, and goes on for a long time before its next birth.
func TestWhatWaitsInMemoryIsBoundedForAllNodesTogether(t *testing.T) {
	const count, each = 4, 450
	held, inBooks := mostHeldInAll, mostInBooks
	defer func() { mostHeldInAll, mostInBooks = held, inBooks }()
	mostHeldInAll, mostInBooks = 64<<10, 128<<10
	for _, every := range []time.Duration{time.Millisecond, 250 * time.Millisecond} {
		t.Run(every.String(), func(t *testing.T) {
			onBench(t, func(b *bench) {
				var sites [count]site
				var mostHeld, mostEntries int
				measure := func() {
					var held, entries int
					b.sparkplug.eachLink(func(_ *link, n *edgeNode) { held, entries = held+n.heldBytes, entries+len(n.book.entries) })
					mostHeld, mostEntries = max(mostHeld, held), max(mostEntries, entries)
				}
				sendAll := func(next func(*site) []packet) {
					for i := range sites {
						time.Sleep(every)
						for _, p := range next(&sites[i]) {
							p.topic = strings.Replace(p.topic, "scada", fmt.Sprint("scada", i), 1)
							b.deliver(p)
						}
						measure()
					}
				}
				b.pool(1, 1)
				sendAll(func(s *site) []packet { defer s.message("NDATA", ""); return s.births(0) })
				for range each {
					sendAll(func(s *site) []packet { return []packet{s.data(1, 0, false)} })
				}
				sendAll(func(s *site) []packet { return s.births(0) })
				for range 60 {
					time.Sleep(time.Second)
					measure()
				}
				if mostHeld > 64<<10 || mostEntries > (128<<10)/entryBytes+count*leastEntries {
					t.Errorf("%d bytes were held, and the books had %d entries", mostHeld, mostEntries)
				}
				if got := len(b.farm.Points(1, power, 0)); got != count*(each+2) || b.parked() > 0 {
					t.Errorf("%d of %d are read, and %d parked", got, count*(each+2), b.parked())
				}
				all := b.sparkplug.all
				time.Sleep(5 * time.Minute)
				if b.die(b.session); all.held.Load() != 0 || all.inBooks.Load() != 0 {
					t.Errorf("with no node left, %d and %d bytes are counted", all.held.Load(), all.inBooks.Load())
				}
			})
		})
	}
}
