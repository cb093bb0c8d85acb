package trend

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/departure"
)

func TestADirectionThatTurnsRightRoundIsFurthestAtItsOpposite(t *testing.T) {
	var points []sample.Point
	for second := range 57 {
		points = append(points, sample.Point{Time: sample.Time(second+1) * sample.Second, Value: float64((350 + 10*max(0, second-20)) % 360)})
	}
	d, verdict := DepartureOf(&catalog.Kind{Class: catalog.Direction, Max: 360}, points, sample.Span{To: sample.Minute}, nil)
	if verdict != departure.Left || d.Low != 350 || d.Furthest != 170 {
		t.Errorf("got %+v, %v", d, verdict)
	}
}
