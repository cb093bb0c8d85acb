package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Samples returns each sensor's field samples in order, with no value restated.
func Samples(had []log.Entry, shape Shape) [][]sample.Point {
	points := make([][]sample.Point, shape.Sensors)
	for i, s := range gather(had, shape).sensors {
		for _, l := range s.kept {
			points[i] = append(points[i], l.point())
		}
	}
	return points
}
