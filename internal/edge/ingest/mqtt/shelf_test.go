package mqtt

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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

// The marks are those of another edge's clerk, which has read all before this one found a birth.
func TestAShelfEndsWhenAnotherEdgeHasReadIt(t *testing.T) {
	was := mostEntries
	defer func() { mostEntries = was }()
	mostEntries = 1024
	onBench(t, func(b *bench) {
		var s site
		b.waitLong(&s, 300, 100*time.Millisecond)
		key := b.sparkplug.all.ofGateway(b.who.Name)[0].key
		markRead := func(most int) {
			w, err := b.inputs.NewWrite(protocol, b.who)
			must(b, err)
			var read mark
			found, _ := w.Parked(b.Context(), key, log.ParkedMarks, sample.Span{To: sample.Forever})
			for _, record := range found {
				if m := unmarshal[mark](record); m.Slip != nil && m.Slip.Waits && len(read.Read) < most {
					read.Read = append(read.Read, m.Slip.id())
				}
			}
			w.Park(key, log.ParkedMarks, records.Marshal(read))
			_, _, err = w.Commit(b.Context())
			must(b, err)
			time.Sleep(time.Minute)
		}
		if markRead(100); b.parked() != 200 {
			t.Errorf("200 wait, and health tells of %d", b.parked())
		}
		if markRead(300); b.parked() != 0 || len(b.inputs.ParkedPins()) > 0 {
			t.Errorf("none waits, and health tells of %d, with the pins %v", b.parked(), b.inputs.ParkedPins())
		}
	})
}

// They wait behind a gap, which is then filled. No birth follows.
func TestAShelfEndsWhenWhatWasHeldIsRead(t *testing.T) {
	was := mostEntries
	defer func() { mostEntries = was }()
	mostEntries = 32
	onBench(t, func(b *bench) {
		var s site
		b.deliverEvery(time.Millisecond, s.births(0)...)
		late := s.data(1, 0, false)
		for range 100 {
			time.Sleep(time.Millisecond)
			b.deliver(s.data(1, 0, false))
		}
		b.deliver(late)
		time.Sleep(time.Minute)
		if got, want := len(b.farm.Points(1, power, 0)), len(s.powers[1]); got != want || b.parked() > 0 {
			t.Errorf("%d of %d are read, and %d parked", got, want, b.parked())
		}
	})
}
