package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestABacklogsCellsDoNotOutgrowTheirRoom(t *testing.T) {
	for _, n := range []int{3000, 30000} {
		readings := make([]Reading, n)
		for i := range readings {
			readings[i] = Reading{Time: sample.Time(i+1) * sample.Second, Value: float64(i) / 3}
		}
		section := log.AppendSection(nil, 0, AppendReadings(nil, readings))
		var cells []cell
		allocations := testing.AllocsPerRun(3, func() { cells, _ = appendCells(nil, section, 1, "") })
		if len(cells) != n || allocations > 2 { // The race detector adds one.
			t.Errorf("%d samples gave %d cells, in %v allocations", n, len(cells), allocations)
		}
	}
}
