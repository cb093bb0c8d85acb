package trending

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	testPeriod trend.Period = 3_000_000
	beat                    = 100 * sample.Millisecond
)

func testTally(kind sample.KindID, sensors int) *tally {
	return &tally{rowID: rowID{pageID{1, testPeriod}, kind}, shape: series.Shape{Kind: kind, Sensors: sensors, Period: beat}, through: testPeriod.Span().From}
}

// entryAt has a sample of every sensor of some tallies. A share of them are bad, or have no value.
func entryAt(rng *rand.Rand, tallies []*tally, form log.Form, at sample.Time, bad float64) log.Entry {
	e := log.Entry{ID: log.ID{Taker: 1, Number: rng.Uint64()}, Turbine: 1, Form: form, Arrived: at, Span: sample.Span{From: at - beat, To: at}}
	for _, t := range tallies {
		run := sample.Run{Kind: t.kind, Sensors: t.shape.Sensors, Count: 1, Seq: uint64(at / beat), Start: at, Step: beat}
		var readings []series.Reading
		for sensor := range t.shape.Sensors {
			r := series.Reading{Time: at, Value: float64(rng.IntN(400)) / 4, Sensor: uint16(sensor)}
			if luck := rng.Float64(); luck < bad/2 {
				r.Value = math.NaN()
			} else if luck < bad {
				r.Quality = sample.Uncertain
			}
			readings, run.Values = append(readings, r), binary.LittleEndian.AppendUint32(run.Values, math.Float32bits(float32(r.Value)))
			run.Quality = append(run.Quality, byte(r.Quality))
		}
		if slices.Max(run.Quality) == 0 {
			run.Quality = nil
		}
		if e.Kinds = e.Kinds.Or(sample.KindsOf(t.kind)); form == log.Batch {
			e.Data = run.Append(e.Data)
		} else {
			e.Data = log.AppendSection(e.Data, t.kind, series.AppendReadings(nil, readings))
		}
	}
	return e
}

func TestShortCutCountsWhatASourceStageServes(t *testing.T) {
	for seed := range uint64(300) {
		rng, tallies := rand.New(rand.NewPCG(seed, 0)), []*tally{testTally(1, 3), testTally(4, 1)}
		var entries []log.Entry
		for at := testPeriod.Start() - sample.Second; at < testPeriod.Start()+7*sample.Second; at += beat {
			e := entryAt(rng, tallies, log.Form(seed%2), at, 0.1)
			entries = append(entries, e)
			switch rng.IntN(60) {
			case 0, 1, 2: // From another edge's log.
				entries = append(entries, e.Only(sample.KindsOf(4)), e)
			case 3: // Sent again.
				e.ID.Taker, e.Arrived = 2, at+sample.Second
				entries = append(entries, e)
			case 4: // By a clock that has gone back.
				entries = append(entries, entryAt(rng, tallies, log.Form(rng.IntN(2)), at-sample.Time(rng.IntN(3))*beat/2, 0.1))
			}
		}
		rng.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		for range 6 {
			through := tallies[0].through + sample.Second + sample.Time(rng.IntN(2))
			wanted := query(tallies, through).Span
			advance(tallies, through, slices.DeleteFunc(slices.Clone(entries), func(e log.Entry) bool { return e.Span.Clip(wanted).Empty() }))
		}
		for _, got := range tallies {
			sums := make([]trend.Sum, len(got.sums))
			for r := range sample.Runs(series.Read(entries, got.shape, sample.Span{From: testPeriod.Span().From, To: got.through}, false).Runs) {
				for sensor := range sums {
					for _, p := range r.AppendPoints(nil, sensor) {
						if p.Quality == 0 && !math.IsNaN(p.Value) {
							sums[sensor].AddOnLine(p.Value)
						}
					}
				}
			}
			if !slices.Equal(got.sums, sums) {
				t.Fatalf("seed %d: got %v, want %v", seed, got.sums, sums)
			}
		}
	}
}

// BenchmarkSlice sums 20 s of a reference turbine whose gateway sends each sensor's one sample every 100 ms.
func BenchmarkSlice(b *testing.B) {
	for form, name := range []string{log.Batch: "batch", log.Field: "field"} {
		b.Run(name, func(b *testing.B) {
			var tallies []*tally
			samples, rng := 0, rand.New(rand.NewPCG(1, 1))
			for _, kind := range catalog.Reference(1, 1).Kinds {
				tallies, samples = append(tallies, testTally(kind.ID, kind.Count)), samples+kind.Count*int(slice/beat)
			}
			var entries []log.Entry
			for at := testPeriod.Start(); at < testPeriod.Start()+slice; at += beat {
				entries = append(entries, entryAt(rng, tallies, log.Form(form), at, 0))
			}
			for b.ReportAllocs(); b.Loop(); {
				for _, t := range tallies {
					t.through = testPeriod.Span().From
				}
				advance(tallies, testPeriod.Start()+slice, entries)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
		})
	}
}
