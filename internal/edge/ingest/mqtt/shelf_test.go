package mqtt

import (
	"fmt"
	"testing"
	"time"
)

// waitLong has a bridge move, and then bring some messages for which no birth comes.
func (b *bench) waitLong(s *site, messages int, every time.Duration) {
	for _, p := range s.births(0) {
		b.deliver(p)
	}
	b.sparkplug.all.stop()
	time.Sleep(time.Second)
	b.reconnect()
	for range messages {
		time.Sleep(every)
		b.deliver(s.data(1, 0, false))
	}
	time.Sleep(3 * time.Minute)
}

func TestABacklogOfAnySizeIsReadAtItsBirth(t *testing.T) {
	was := mostEntries
	defer func() { mostEntries = was }()
	mostEntries = 128
	for _, every := range []time.Duration{time.Millisecond, 5 * time.Second} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(every, isRestarted), func(t *testing.T) {
				onBench(t, func(b *bench) {
					var s site
					began := time.Now()
					b.waitLong(&s, 400, every)
					if isRestarted {
						b.sparkplug.all.stop()
						b.reconnect()
						time.Sleep(10 * time.Second)
					}
					for _, spans := range b.inputs.ParkedPins() {
						if from := time.Unix(0, int64(spans[0].From)); from.After(began) {
							t.Errorf("the first %v are not pinned", from.Sub(began))
						}
					}
					for _, p := range s.births(0) {
						b.deliver(p)
					}
					time.Sleep(time.Minute)
					if got, want := len(b.farm.Points(1, power, 0)), len(s.powers[1]); got != want || b.parked() > 0 || len(b.inputs.ParkedPins()) > 0 {
						t.Errorf("%d of %d are read, and %d parked", got, want, b.parked())
					}
				})
			})
		}
	}
}

func TestDataThatWaitsLongIsKeptOnlyInTheLogs(t *testing.T) {
	was := mostEntries
	defer func() { mostEntries = was }()
	mostEntries = 1024
	onBench(t, func(b *bench) {
		var s site
		b.waitLong(&s, 300, 100*time.Millisecond)
		b.sparkplug.eachLink(func(_ *link, n *edgeNode) {
			if len(n.book.entries) > mostEntries/64 {
				t.Errorf("%d are in memory", len(n.book.entries))
			}
		})
		if b.parked() != 300 {
			t.Errorf("health tells of %d", b.parked())
		}
	})
}
