package series

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
)

func TestAFeedThatSkipsOldEntriesGivesTheSame(t *testing.T) {
	skipped := 0
	for seed := range uint64(300) {
		d := drawSteady(seed)
		from := t0 + 5*second + d.upTo(10*second)
		had := slices.IndexFunc(d.entries, func(e log.Entry) bool { return e.Arrived > from+2*second })
		quick := NewFeed(d.shape, d.entries[:had], from)
		if quick.unreadDropped == 0 {
			continue
		}
		skipped++
		whole, _ := startFeed(d.shape, distinct(d.entries[:had], kind, func(*log.Entry) bool { return true }), 0, from)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for _, e := range d.entries[had:] {
				expect(t, quick.Add(&e), whole.Add(&e))
				whole.samples = quick.samples // That says only when it goes on.
				got, _ := quick.Take(e.Arrived, true)
				want, _ := whole.Take(e.Arrived, true)
				expect(t, got.Span, want.Span)
				expectSame(t, tell(d.shape, got), tell(d.shape, want))
			}
		})
	}
	if skipped < 10 {
		t.Errorf("only %d feeds skipped any", skipped)
	}
}

func BenchmarkNewFeed(b *testing.B) {
	benchmarkForms(b, func(s *story) {
		for had := range slices.Chunk(s.entries, 400) {
			NewFeed(s.shape, had, had[len(had)-1].Arrived-2*second)
		}
	})
}
