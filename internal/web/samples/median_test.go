package samples

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/trend"
)

func TestAMedianLeavesOutWhatIsBadOrMissing(t *testing.T) {
	const s = sample.Second
	m := median{view: view{span: sample.Span{To: 4 * s}, buckets: 4}, values: make([][]float64, 4)}
	m.add(stream{isHeld: true, points: []sample.Point{{Time: s, Value: 1}}})
	m.add(stream{points: []sample.Point{{Time: s, Value: 2}, {Time: 2 * s, Value: 500, Quality: sample.Bad}, {Time: 3 * s, Value: 4}}})
	m.add(stream{points: []sample.Point{{Time: s, Value: 90}, {Time: 2 * s, Value: 9}, {Time: 4 * s, Value: 7}}, gaps: sample.Spans{{From: 2 * s, To: 4*s - 1}}})
	if got := m.series(); fmt.Sprint(got.Times, got.Values) != "[1 2 3 4] [2 5 2.5 4]" {
		t.Errorf("got %+v", got)
	}
}

func TestAMedianGoesByTheSensorsKind(t *testing.T) {
	for class, want := range map[catalog.Class]float64{catalog.Analog: 180, catalog.Direction: 0, catalog.State: 4} {
		read := streamIn(&assemble.Scope{Catalog: &catalog.Catalog{Kinds: []catalog.Kind{{Class: class}}}}, assemble.StreamID{})
		m := median{view: view{span: sample.Span{To: sample.Second}, buckets: 1}, first: read, values: make([][]float64, 1)}
		for _, v := range []float64{356, 358, 2, 4} {
			read.points = []sample.Point{{Time: sample.Second, Value: v}}
			m.add(read)
		}
		if got := m.series().Values[0]; got != want {
			t.Errorf("%q: got %v, want %v", class, got, want)
		}
	}
}

func TestADirectionCrossesNorthWithNoJump(t *testing.T) {
	points := []sample.Point{{Value: 358}, {Value: 180, Quality: sample.Bad}, {Value: 2}}
	if trend.Unwind(points); points[2].Value-points[0].Value != 4 {
		t.Errorf("got %v", points)
	}
}

func TestTheMedianAtTheAlertIsOfTheValuesThen(t *testing.T) {
	const s = sample.Second
	m := median{view: view{origin: 3 * s, span: sample.Span{To: 4 * s}, buckets: 2}, values: make([][]float64, 2)}
	for _, v := range []float64{10, 20, 90} {
		m.add(stream{points: []sample.Point{{Time: 2 * s, Value: 1}, {Time: 3 * s, Value: v}, {Time: 4 * s, Value: 2}}})
	}
	if got := m.series().AtAlert; got != 20 {
		t.Errorf("got %v, want 20", got)
	}
}
