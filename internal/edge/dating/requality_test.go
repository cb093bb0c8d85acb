package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// The failure comes just as the farm's clock reaches the fast clock's stamp.
func TestAChangeOfQualityHasTheOffsetOfTheValueWhoseStampItKeeps(t *testing.T) {
	const good, bad, start = 1, 2, 1000 * sample.Hour
	for _, ahead := range []sample.Time{20 * sample.Second, 5 * sample.Minute} {
		stamp := start + ahead
		reports := []Sample{{Stamp: stamp, Arrived: start, Says: good}, {Stamp: stamp, Arrived: stamp, Says: bad}, {Stamp: stamp, Arrived: stamp + sample.Minute, Says: good}}
		next := Changes(reports, nil, nil, Terms{})
		for i, r := range reports {
			if r.Offset != -ahead || next.Offset != -ahead {
				t.Errorf("%v s ahead: report %d has the offset %v s, and the next gets %v s", ahead.Seconds(), i, r.Offset.Seconds(), next.Offset.Seconds())
			}
		}
	}
}
