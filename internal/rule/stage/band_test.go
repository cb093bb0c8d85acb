package stage_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// The shares are those that docs/stages.md gives. Each tone has an rms of 1, on an offset of 1,000, at uneven times.
func TestABandPassesItsOwnFrequenciesOnly(t *testing.T) {
	for _, band := range [][2]float64{{0.25, 0.35}, {9.5, 10.5}, {15, 25}} {
		for place, want := range map[float64]float64{-1: 0, -0.3: 0, 0: 0.5, 0.3: 1, 0.5: 1, 0.7: 1, 1: 0.5, 1.3: 0, 2: 0} {
			hz, cat := band[0]+place*(band[1]-band[0]), catalog.Reference(1, 1)
			c := check(t, fmt.Sprintf("read tower acceleration 1 | band %v to %v Hz | warn if above 0.3", band[0], band[1]), cat)
			key, rng := plan.Key{Turbine: 1, Kind: c.Read[0].Kind, Sensor: 1}, rand.New(rand.NewPCG(1, 2))
			full := epoch + c.Steps[0].Window + plan.Tick
			w := &world{cat: cat, span: sample.Span{From: epoch, To: full + 5*second}, points: map[plan.Key][]sample.Point{}}
			for at := epoch + 1; at < w.span.To; at += 10*ms + sample.Time(rng.Int64N(int64(ms/10))) {
				w.points[key] = append(w.points[key], sample.Point{Time: at, Value: 1000 + math.Sqrt2*math.Sin(2*math.Pi*hz*(at-epoch).Seconds())})
			}
			for _, p := range play(rng, c, w, epoch, keepAll).outputs(key, 0, w.span)[0].Points {
				if good(p) != (p.Time >= full) || math.Abs(p.Value-want) > 0.02 {
					t.Fatalf("%v Hz in the band %v gives %v after %v s, want %v", hz, band, p.Value, (p.Time - epoch).Seconds(), want)
				}
			}
		}
	}
}
