package series

import (
	"runtime"
	"testing"
)

// A recalled batch has other bounds than those that first brought its samples. Rules wait while it is sifted.
func TestNewsOfABatchDecodesOnlyItsOwnSpan(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 1000, Period: 100 * ms}}
	for end := 100 * ms; end <= 20*second; end += 100 * ms {
		s.batch(end, between(end-100*ms, end), 1, "")
	}
	had := s.entries
	recalled := s.batch(30*second, between(10*second, 10*second+250*ms), 1, "")

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	news, _ := News(had, recalled, s.shape)
	runtime.ReadMemStats(&after)
	expect(t, news.Empty(), true)
	if used := after.TotalAlloc - before.TotalAlloc; used > 4<<20 {
		t.Errorf("it took %d bytes to compare 2,000 samples", used)
	}
}
