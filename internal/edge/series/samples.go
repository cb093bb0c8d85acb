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

// EachValue passes on all that some entries have of a kind, in no order, and with resends: batches' runs, and field samples.
func EachValue(had []log.Entry, kind sample.KindID, batched func(runs []byte), field func(float64, sample.Quality)) {
	for _, e := range distinct(had, kind, func(*log.Entry) bool { return true }) {
		if e.Form == log.Batch {
			batched(batchOf(e, kind).runs)
		}
		for r := range readingsOf(e, kind) {
			if r.IsSample() {
				field(r.Value, r.Quality)
			}
		}
	}
}
