//go:build known

package influx

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestKnownAHeldValueGoesByAnImportThatNamesItsMark(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.write(node(still, 7777, good, sample.Now()))
		for second := range 10 {
			if time.Sleep(time.Second); second == 3 {
				next := *g.farm.Catalog()
				next.Version, next.Kinds = next.Version+1, append(next.Kinds[:0:0], next.Kinds...)
				next.Kinds[still].NoValue = []float64{7777}
				g.farm.SetCatalog(&next)
			}
			g.write(heartbeat(sample.Now()))
		}
		for r := range sample.Runs(g.farm.Read(1, still, sample.Span{From: sample.Now() - 2*sample.Second, To: sample.Now() - sample.Second}).Runs) {
			if p := r.AppendPoints(nil, 0)[0]; p.Quality&sample.Bad == 0 {
				g.Errorf("the mark %v is still restated as a reading", p.Value)
			}
		}
	})
}
