package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestSparseRunsHaveEachLongPauseAndTrueSamples(t *testing.T) {
	pauses := func(points []sample.Point) (list []sample.Span) {
		last := -sample.Forever / 2
		for _, p := range append(points, sample.Point{Time: sample.Forever / 2}) {
			if p.Time-last > SparseStep {
				list = append(list, sample.Span{From: last, To: p.Time})
			}
			last = p.Time
		}
		return list
	}
	forStories(t, func(t *testing.T, d *drawer) {
		whole := Read(d.entries, d.shape, between(0, storyLength), true)
		for _, runs := range [][]byte{whole.Runs, whole.Heard} {
			for sensor := range d.shape.Sensors {
				all, few := pointsOf(runs, sensor), pointsOf(Sparse(runs), sensor)
				if got, want := pauses(few), pauses(all); !slices.Equal(got, want) {
					t.Fatalf("it has the pauses %v, want %v", got, want)
				}
				for _, p := range few {
					if !slices.ContainsFunc(all, func(had sample.Point) bool {
						had.Incarnation, had.Seq = p.Incarnation, p.Seq
						return samePoint(had, p)
					}) {
						t.Fatalf("%+v is new", p)
					}
				}
			}
		}
	})
}

func TestSparseRunsAreNoLargerAtTenTimesTheRate(t *testing.T) {
	size := func(period sample.Time) int {
		s := story{shape: Shape{Kind: kind, Sensors: 2, Period: period}}
		s.sendRows(0, 0, sample.Minute/period, func(sample.Time) float64 { return 1 })
		return len(Sparse(s.read(between(second, 59*second)).Runs))
	}
	if slow, fast := size(100*ms), size(10*ms); fast > slow+32 {
		t.Errorf("they take %d bytes, and then %d", slow, fast)
	}
}
