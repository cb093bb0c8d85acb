package codec_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// piecesOf returns the runs of each periodic kind of a simulated turbine, and the number of their samples.
func piecesOf(b *testing.B, length time.Duration, ownTimes bool) (pieces [][]byte, samples int) {
	const seed, origin = 9103, 1_800_000_000 * sample.Second
	cat := sim.Fleet(seed, 1, 90, false)
	if ownTimes {
		cat = sim.Site.Declare(cat)
	}
	model, err := sim.New(seed, cat)
	if err != nil {
		b.Fatal(err)
	}
	if ownTimes {
		model.Wire(sim.Site, origin-100*sample.Second)
	}
	turbine, span := model.Turbine(1, 1), sample.Span{From: origin, To: origin + sample.Time(length)}
	for _, k := range turbine.Kinds() {
		if cat.Kinds[k].OnChange {
			continue
		}
		var runs []byte
		if !ownTimes {
			runs = turbine.AppendRuns(nil, k, span)
		}
		for i := 0; ownTimes && i < cat.Kinds[k].Count; i++ {
			points := turbine.Points(k, i, span)
			r := sample.Run{Kind: k, First: i, Sensors: 1, Count: len(points), Start: points[0].Time}
			for _, p := range points {
				r.Times = binary.LittleEndian.AppendUint64(r.Times, uint64(p.Time))
				r.Values = binary.LittleEndian.AppendUint32(r.Values, math.Float32bits(float32(p.Value)))
			}
			runs = r.Append(runs)
		}
		for r := range sample.Runs(runs) {
			samples += r.Count * r.Sensors
		}
		pieces = append(pieces, runs)
	}
	return pieces, samples
}

func BenchmarkTurbine(b *testing.B) {
	for _, times := range []string{"shared", "own"} {
		for _, length := range []time.Duration{time.Minute, 7 * time.Second, 1500 * time.Millisecond, 300 * time.Millisecond} {
			b.Run(fmt.Sprint(times, "/", length), func(b *testing.B) {
				pieces, samples := piecesOf(b, length, times == "own")
				bytes := 0
				for b.Loop() {
					for _, runs := range pieces {
						bytes += len(codec.Encode(runs))
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
				b.ReportMetric(8*float64(bytes)/float64(b.N*samples), "bits/sample")
			})
		}
	}
}
