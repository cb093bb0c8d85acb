package influx

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

// Every field protocol, OPC UA and Modbus too, adds its samples as this one does.
func TestAMarkForNoValueIsABadSample(t *testing.T) {
	for _, kind := range []sample.KindID{polled, busy} {
		withTelegraf(t, func(g *telegraf) {
			const mark = -3276.8
			g.farm.Catalog().Kinds[kind].Min, g.farm.Catalog().Kinds[kind].Max = -50, 200
			for _, v := range []float64{120, mark, 205} {
				time.Sleep(time.Second)
				w := must.Get(g.edges[0].NewWrite(protocol, ingesttest.Gateway))
				newLines(fmt.Appendf(nil, "m,turbine=1 k%dx=%v %d\n", kind, v, sample.Now()), 1, new(point)).decode(w)
				must.Do(w.Start(g.Context())())
			}
			isBad := map[float64]bool{}
			for _, p := range g.farm.Points(1, kind, 0) {
				isBad[p.Value] = p.Quality&sample.Bad != 0
			}
			if got := fmt.Sprint(isBad); got != "map[-3276.8:true 120:false 205:false]" {
				g.Errorf("kind %d: %s", kind, got)
			}
		})
	}
}
