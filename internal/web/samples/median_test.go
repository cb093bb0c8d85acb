package samples

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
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
