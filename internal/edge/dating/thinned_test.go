package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/allocs"
	"github.com/windsnap/windsnap/internal/sample"
)

// Each sample of a thinned backlog follows a break. A watch works under its lane's lock, and a look has no bound on pieces.
func TestAThinnedBacklogCostsLittleToDate(t *testing.T) {
	const count, now = 10_000, 100_000 * second
	w := Watch{Period: period}
	w.Add(Sent{First: now - second, Last: now - second, Arrived: now - second}, now-second)
	var samples []Sample
	for i := range sample.Time(count) {
		stamp := (1 + 8*i + i%3) * second
		w.Add(Sent{First: stamp, Last: stamp, Arrived: now}, now)
		samples = append(samples, Sample{Stamp: stamp, Arrived: now}, Sample{Stamp: stamp + period, Arrived: now}, Sample{Stamp: stamp + 2*period, Arrived: now})
	}
	if pieces := len(w.doubt.sent); pieces > mostPieces+1 {
		t.Errorf("the watch has %d pieces to date", pieces)
	}
	if each := allocs.Bytes(func() { Periodic(samples, period, nil, Terms{}) }) / count; each > 20_000 {
		t.Errorf("a look took %d bytes for each piece", each)
	}
}
