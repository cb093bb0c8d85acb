package series

import (
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// room is the buffers of one read. Thousands of groups take turns with a few, which stay in the processor's cache.
type room struct {
	pool    *sync.Pool
	columns [][]sample.Point
	kept    [][]logged
	packer  column.Packer
	runs    []byte
	flat    columns
	// served and heard are a span's samples and hearings. rows and bytes are for encoding them.
	served, heard frame
	hearings      []cell
	timely        [][]sample.Time // By sensor, for batches.
	rows          []float64
	bytes         []byte
	watched       []cell // For a Watch.
	// These are for sensor.resolve.
	unsorted []logged
	resolved sensor
	// These are for sorted.
	points []sample.Point
	views  [][]sample.Point
	next   []int
}

// Long reads have rooms of their own, which the collector takes when they end. Live samples would keep those stretched for good.
var rooms, longRooms sync.Pool

// roomFor lends one for about so many samples.
func roomFor(samples int) *room {
	const long = 8 << 10
	pool := &rooms
	if samples > long {
		pool = &longRooms
	}
	if r, isSpare := pool.Get().(*room); isSpare {
		return r
	}
	return &room{pool: pool}
}

func (r *room) leave() { r.pool.Put(r) }

// emptied returns a buffer with nothing in it, and with space for n. Unlike slices.Grow, it copies nothing.
func emptied[T any](buffer []T, n int) []T {
	if cap(buffer) < n {
		return make([]T, 0, n+n/16) // The next read may be a little longer.
	}
	return buffer[:0]
}

// samplesIn guesses how many some entries have.
func samplesIn(entries []log.Entry) (samples int) {
	for i := range entries {
		samples += len(entries[i].Data) / usualSize
	}
	return samples
}

// usualSize is that of a sample in a section.
const usualSize = 5

// emptyColumns returns one for each sensor.
func (r *room) emptyColumns(sensors int) [][]sample.Point {
	for len(r.columns) < sensors {
		r.columns = append(r.columns, nil)
	}
	for i := range sensors {
		r.columns[i] = r.columns[i][:0]
	}
	return r.columns[:sensors]
}

// pack makes runs. It numbers the samples that have no numbers, only so that they share runs.
func (r *room) pack(kind sample.KindID, sensors [][]sample.Point) []byte {
	for _, points := range sensors {
		for i := range points {
			if points[i].Incarnation >= sample.Stepped {
				points[i].Seq = uint64(i)
			}
		}
	}
	r.runs = r.packer.Append(r.runs[:0], kind, sensors)
	return append([]byte(nil), r.runs...)
}

// gather returns a group that uses the room's buffers. It is good until the next.
func (r *room) gather(entries []log.Entry, shape Shape) *group {
	g := &group{shape: shape, spare: r.kept, columns: r.emptyColumns(shape.Sensors)}
	g.addAll(entries)
	r.keep(g.sensors)
	return g
}

// keep takes some sensors' buffers for the next read.
func (r *room) keep(sensors []sensor) {
	for i := range sensors {
		if i == len(r.kept) {
			r.kept = append(r.kept, nil)
		}
		r.kept[i] = sensors[i].kept
	}
}
