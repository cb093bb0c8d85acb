package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// frame is good samples of one group with one offset, in columns, sensor by sensor.
type frame struct {
	offset sample.Time
	ends   []uint32 // How many each sensor and those before it have.
	times  []sample.Time
	values []float64
	wide   bool
}

// fill takes the cells of a span, which are in each sensor's order. It reports false if they don't fit a frame.
func (f *frame) fill(cells []cell, sensors int, span sample.Span) bool {
	f.ends = append(f.ends[:0], make([]uint32, sensors)...)
	count := 0
	for i := range cells {
		c := &cells[i]
		if !span.Has(c.at) {
			continue
		}
		if c.quality != 0 || count > 0 && c.offset != f.offset {
			return false
		}
		f.offset = c.offset
		f.ends[c.sensor]++
		count++
	}
	f.times, f.values = slices.Grow(f.times[:0], count)[:count], slices.Grow(f.values[:0], count)[:count]
	var start uint32
	for sensor, own := range f.ends {
		f.ends[sensor], start = start, start+own
	}
	for i := range cells {
		if c := &cells[i]; span.Has(c.at) {
			next := f.ends[c.sensor]
			f.times[next], f.values[next], f.ends[c.sensor] = c.at, c.value, next+1
		}
	}
	return true
}

func (f *frame) reset() { *f = frame{ends: f.ends[:0], times: f.times[:0], values: f.values[:0]} }

// endHearings ends the column of the next sensor, to whose rising times it adds some others. It keeps one for each time.
func (f *frame) endHearings(others []sample.Time) {
	start := 0
	if len(f.ends) > 0 {
		start = int(f.ends[len(f.ends)-1])
	}
	if f.times = append(f.times, others...); len(others) > 0 {
		slices.Sort(f.times[start:])
		f.times = f.times[:start+len(slices.Compact(f.times[start:]))]
	}
	f.ends = append(f.ends, uint32(len(f.times)))
}

// encodeHearings is encode for a frame that has only times.
func (f *frame) encodeHearings(kind sample.KindID, own *room) []byte {
	f.values = append(f.values[:0], make([]float64, len(f.times))...)
	return f.encode(kind, own)
}

// column returns one sensor's samples.
func (f *frame) column(sensor int) ([]sample.Time, []float64) {
	var start uint32
	if sensor > 0 {
		start = f.ends[sensor-1]
	}
	return f.times[start:f.ends[sensor]], f.values[start:f.ends[sensor]]
}

// hasEverySensor reports whether none is without a sample.
func (f *frame) hasEverySensor() bool {
	var start uint32
	for _, end := range f.ends {
		if end == start {
			return false
		}
		start = end
	}
	return true
}

// sortTimes puts each sensor's in order, and keeps one for each time. It is for values that mean nothing.
func (f *frame) sortTimes() {
	var start, kept uint32
	for sensor, end := range f.ends {
		own := f.times[start:end]
		slices.Sort(own)
		kept += uint32(copy(f.times[kept:], slices.Compact(own)))
		f.ends[sensor], start = kept, end
	}
	f.times, f.values = f.times[:kept], f.values[:kept]
}

// encode returns the samples as a table if all sensors have the same times, as a sample.Frame if each has few, and else as a run of each.
func (f *frame) encode(kind sample.KindID, own *room) []byte {
	const few = 12
	switch {
	case len(f.times) == 0:
		return nil
	case f.sharesTimes():
		times, _ := f.column(0)
		own.runs = own.appendRun(own.runs[:0], &sample.Run{Kind: kind, Sensors: len(f.ends), Offset: f.offset, Wide: f.wide}, times, f.byRow(own))
		return slices.Clone(own.runs)
	case len(f.times) <= few*len(f.ends):
		return sample.AppendFrame(nil, kind, f.offset, f.ends, f.times, f.values, f.wide)
	}
	const timeSize = 8
	runs := make([]byte, 0, len(f.ends)*sample.HeaderSize+len(f.times)*(timeSize+(&sample.Run{Wide: f.wide}).Width()))
	for sensor := range f.ends {
		if times, values := f.column(sensor); len(times) > 0 {
			runs = own.appendRun(runs, &sample.Run{Kind: kind, First: sensor, Sensors: 1, Offset: f.offset, Wide: f.wide}, times, values)
		}
	}
	return runs
}

func (f *frame) sharesTimes() bool {
	first, _ := f.column(0)
	for sensor := 1; sensor < len(f.ends); sensor++ {
		if times, _ := f.column(sensor); !slices.Equal(times, first) {
			return false
		}
	}
	return true
}

// byRow returns the values of sensors that share their times, row after row.
func (f *frame) byRow(own *room) []float64 {
	own.rows = slices.Grow(own.rows[:0], len(f.values))[:len(f.values)]
	for sensor := range f.ends {
		_, values := f.column(sensor)
		for row, v := range values {
			own.rows[row*len(f.ends)+sensor] = v
		}
	}
	return own.rows
}

// appendRun gives a run its rows, and appends it.
func (r *room) appendRun(dst []byte, run *sample.Run, times []sample.Time, values []float64) []byte {
	run.Count, run.Incarnation, run.Start = len(times), sample.Unnumbered, times[0]
	if len(times) > 1 {
		run.Step = times[1] - times[0]
	}
	r.bytes = r.bytes[:0]
	for row, t := range times {
		if t != run.Time(row) {
			r.bytes = sample.AppendTimes(r.bytes, times)
			run.Times, run.Step = r.bytes, 0
			break
		}
	}
	r.bytes = sample.AppendValues(r.bytes, values, run.Wide)
	run.Values = r.bytes[len(run.Times):]
	return run.Append(dst)
}
