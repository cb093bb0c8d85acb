package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/allocs"
)

func TestAFetchOfWholeBatchesReadsNoneAroundIt(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 30)
		f.wantSamples(f.fetch(f.span(10, 20)).Runs, f.span(10, 20))
		short, long := allocs.Bytes(func() { f.fetch(f.span(15, 16)) }), allocs.Bytes(func() { f.fetch(f.span(5, 25)) })
		if 3*short > long {
			t.Errorf("one second takes %d bytes, and twenty take %d", short, long)
		}
	})
}
