package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// The farm takes a sensor's backlog once an import has brought it back, also of the time in which it was retired.
// Those samples are served, though none was due. So are a batch's of a sensor that is still retired, since a batch is acknowledged whole.

// withReturned takes a stretch of some time's members, and one of the same span with the sensors that came back later. It adds their samples to the first.
func withReturned(members, wider Stretch, shape Shape, count int) Stretch {
	returned := selves(shape)
	for sensor := range count {
		delete(returned, sensor)
	}
	if wider.Runs = returned.appendRuns(nil, wider.Runs, wider.Span); shape.OnChange {
		wider.Runs = withoutFarmsRestatements(wider.Runs, shape)
	}
	if len(wider.Runs) == 0 {
		return members
	}
	blank := wider.holed(false).Minus(members.holed(true).Holes(members.Span))
	wider.Holes, wider.Silences = nil, nil
	for _, span := range blank {
		wider.Holes = append(wider.Holes, Hole{Span: span})
	}
	return sideBySide(members.Span, share{&members, selves(shape.of(count))}, share{&wider, returned})
}

// batchesBeyond returns those that have samples of other sensors than a set's first few.
func batchesBeyond(entries []log.Entry, shape Shape, count int) (beyond []log.Entry) {
	for i := 0; i < len(entries) && count < shape.Sensors; i++ {
		if e := &entries[i]; e.Form == log.Batch {
			for r := range sample.Runs(batchOf(e, shape.Kind).runs) {
				if r.First+r.Sensors > count {
					beyond = append(beyond, *e)
					break
				}
			}
		}
	}
	return beyond
}

// withoutFarmsRestatements keeps only what a source has reported. The farm can't tell that a value held, since it may have refused a change.
func withoutFarmsRestatements(runs []byte, shape Shape) []byte {
	points := make([][]sample.Point, shape.Sensors)
	for r := range sample.Runs(runs) {
		for s := r.First; s < r.First+r.Sensors; s++ {
			points[s] = r.AppendPoints(points[s], s)
		}
	}
	for s := range points {
		points[s] = slices.DeleteFunc(points[s], func(p sample.Point) bool {
			return p.Quality&sample.Restated != 0 && p.Incarnation >= sample.FarmIncarnations
		})
	}
	return new(column.Packer).Append(nil, shape.Kind, points)
}
