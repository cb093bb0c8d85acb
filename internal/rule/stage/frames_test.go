package stage_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// asFrame returns some encoded runs of one kind as a frame, if all their samples are good.
func asFrame(runs []byte, kind sample.KindID, sensors int) (_ []byte, ok bool) {
	points := make([][]sample.Point, sensors)
	for r := range sample.Runs(runs) {
		for i := range r.Sensors {
			points[r.First+i] = r.AppendPoints(points[r.First+i], r.First+i)
		}
	}
	var ends []uint32
	var times []sample.Time
	var values []float64
	for _, own := range points {
		for _, p := range own {
			if p.Quality != 0 {
				return runs, false
			}
			times, values = append(times, p.Time), append(values, p.Value)
		}
		ends = append(ends, uint32(len(times)))
	}
	return sample.AppendFrame(nil, kind, 0, ends, times, values, slices.ContainsFunc(values, sample.IsWide)), true
}

func TestFramesGiveTheSameEventsAndBitsAsRuns(t *testing.T) {
	frames := 0
	for seed := range *seeds {
		rng := rand.New(rand.NewPCG(uint64(seed), 5))
		c := randomCondition(rng)
		w := randomWorld(rng, smallFleet(), c, sample.Minute)
		partition := stage.Partitions(c, w.cat, 1)[0]
		task, twin := stage.New(c, w.cat, 1, partition, w.span.From), stage.New(c, w.cat, 1, partition, w.span.From)
		task.Keep(0)
		twin.Keep(0)
		var got, want []stage.Event
		eachPush(rng, w, twin, func(span sample.Span, runs map[sample.Group][]byte, events []stage.Event) {
			for _, g := range task.Inputs() {
				encoded, isFrame := asFrame(runs[g], g.Kind, w.cat.Kinds[g.Kind].Count)
				if isFrame {
					frames++
				}
				cut := oneOf(rng, span.From, span.From, span.To, span.From+span.Len()/2)
				task.FeedAll(g.Turbine, encoded, sample.Span{From: span.From, To: cut})
				task.FeedAll(g.Turbine, encoded, sample.Span{From: cut, To: span.To})
			}
			if want = append(want, events...); rng.IntN(2) == 0 {
				got = task.Advance(oneOf(rng, span.To, span.From+span.Len()/3), got)
			}
		})
		if got = task.Advance(w.span.To, got); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d:\n got %+v\nwant %+v", seed, got, want)
		}
		sameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
		if len(c.Steps) > 0 && !slices.EqualFunc(knownOf(task.FirstOutputs(w.span)), knownOf(twin.FirstOutputs(w.span)), sameBits) {
			t.Fatalf("seed %d: the outputs differ", seed)
		}
	}
	if frames < 10**seeds {
		t.Errorf("there were only %d frames", frames)
	}
}

func knownOf(values []float64) []float64 { return slices.DeleteFunc(values, math.IsNaN) }
