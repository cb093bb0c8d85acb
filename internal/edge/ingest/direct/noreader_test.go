package direct

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestTheTimeInWhichNoEdgeReadsATurbineIsTheFarmsFault(t *testing.T) {
	for _, gone := range [][]string{{"a"}, {"a", "b"}} {
		onBothServers(t, func(f *farm) {
			for _, name := range gone {
				f.edges[name].frozen.Store(true)
			}
			time.Sleep(4 * time.Second)
			unread := sample.Now() - sample.Second
			f.place("b", "c")
			time.Sleep(3 * time.Second)
			gaps := f.edges["c"].readers.Gaps(sample.Group{Turbine: 1, Kind: door})
			if len(gaps) != len(gone)-1 || len(gaps) > 0 && (gaps[0].Reason != records.FarmDown || !gaps[0].Span.Has(unread)) {
				f.t.Errorf("with %v gone, the gaps are %+v", gone, gaps)
			}
		})
	}
}
