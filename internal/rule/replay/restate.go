package replay

import (
	"encoding/binary"
	"math"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// holdsFor is the longest that a recorded report-on-change value stays in force with no further cell.
const holdsFor = 7 * 24 * sample.Hour

// holder repeats a report-on-change column's value on each whole second, as a farm does.
type holder struct {
	sensor catalog.Sensor
	// ahead is the changes of the latest batch, of which next is the first that has not been given.
	ahead sample.Run
	next  int
	// value has been in force since changed, and has been given up to at. changed is Forever before the first.
	value       float64
	changed, at sample.Time
}

// through returns the changes and restatements up to a time, and counts the restatements.
func (h *holder) through(end sample.Time) (run sample.Run, restated int) {
	run = sample.Run{Kind: h.sensor.Kind, First: h.sensor.Index, Sensors: 1, Wide: true}
	add := func(at sample.Time, quality sample.Quality) {
		run.Times = binary.LittleEndian.AppendUint64(run.Times, uint64(at))
		run.Values = binary.LittleEndian.AppendUint64(run.Values, math.Float64bits(h.value))
		run.Quality = append(run.Quality, byte(quality))
		run.Count, run.Start, h.at = run.Count+1, run.Time(0), at
	}
	for {
		change := sample.Forever
		if h.next < h.ahead.Count {
			change = h.ahead.Time(h.next)
		}
		second := h.at + sample.Second - (h.at%sample.Second+sample.Second)%sample.Second
		switch isHeld := h.changed != sample.Forever && second-h.changed <= holdsFor; {
		case isHeld && second < change && second <= end:
			add(second, sample.Restated)
			restated++
		case change <= end:
			h.value, h.changed = h.ahead.Value(h.next, 0), change
			h.next++
			add(change, 0)
		default:
			return run, restated
		}
	}
}
