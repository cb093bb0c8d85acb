package source_test

import (
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/base/allocs"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAFetchOfWholeBatchesReadsNoneAroundIt(t *testing.T) {
	cost := func(batchesBefore sample.Time) uint64 {
		least := uint64(math.MaxUint64)
		story(t, func(f *farm) {
			f.stream(0, 10)
			f.runUntil(11)
			for from, step := f.at(10), second/batchesBefore; from < f.at(11); from += step {
				f.keep("c", edgetest.Batch(1, sample.Span{From: from, To: from + step}))
			}
			f.stream(11, 20)
			f.wantSamples(f.fetch(f.span(15, 16)).Runs, f.span(15, 16))
			for range 3 {
				least = min(least, allocs.Bytes(func() { f.fetch(f.span(15, 16)) }))
			}
		})
		return least
	}
	if few, many := cost(1), cost(500); many > 6*few { // The log still looks at each one's span.
		t.Errorf("it takes %d bytes after one batch, and %d after 500", few, many)
	}
}
