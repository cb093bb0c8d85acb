package stage

import (
	"encoding/binary"
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Survey reads one group's samples once, for all the tasks that are calm. Its input is even while every sensor's value stays known.
type Survey struct {
	// Uneven is the end of the last span in which it was not. Changed is that of the last in which its values were not all the same as before.
	Uneven, Changed sample.Time

	heard []sample.Time // By sensor.
	last  Range
}

// NewSurvey returns one of input after some time.
func NewSurvey(sensors int, from sample.Time) Survey {
	return Survey{Uneven: from, Changed: from, heard: filled(sensors, from), last: NoValues()}
}

// Take takes the encoded runs up to some time, and returns the range of their known values.
func (s *Survey) Take(runs []byte, to sample.Time) Range {
	values, isEven := NoValues(), true
	var run sample.Run
	var frame sample.Frame
	for len(runs) > 0 {
		if n, isFrame := frame.Parse(runs); isFrame && frame.Sensors <= len(s.heard) {
			part, allKnown := rangeOf(new(valuesOf(&frame)))
			values, isEven, runs = values.Hull(part), s.hearFrame(&frame) && allKnown && isEven, runs[n:]
			continue
		}
		n, err := run.Parse(runs)
		if err != nil || run.First+run.Sensors > len(s.heard) { // That is left to the tasks.
			s.Uneven = to
			return Range{math.Inf(-1), math.Inf(1)}
		}
		part, allKnown := rangeOf(&run)
		values, isEven, runs = values.Hull(part), s.hear(&run) && allKnown && isEven, runs[n:]
	}
	for _, heard := range s.heard {
		isEven = isEven && to-heard < plan.Stale
	}
	if !isEven {
		s.Uneven = to
	}
	if values.Low <= values.High {
		if values != s.last || values.Low != values.High {
			s.Changed = to
		}
		s.last = values
	}
	return values
}

// hear reports whether a run leaves none of its sensors stale.
func (s *Survey) hear(run *sample.Run) bool {
	var pause sample.Time
	if run.Times == nil && run.Count > 1 {
		pause = run.Step
	}
	for row := 1; row < run.Count && run.Times != nil; row++ {
		pause = max(pause, run.Time(row)-run.Time(row-1))
	}
	end := run.End()
	for i, heard := range s.heard[run.First:][:run.Sensors] {
		pause, s.heard[run.First+i] = max(pause, run.Start-heard), end
	}
	return pause < plan.Stale
}

// hearFrame is hear for a frame.
func (s *Survey) hearFrame(frame *sample.Frame) bool {
	var pause sample.Time
	for sensor, heard := range s.heard[:frame.Sensors] {
		for cell, end := frame.Cells(sensor); cell < end; cell++ {
			pause, heard = max(pause, frame.Time(cell)-heard), frame.Time(cell)
		}
		s.heard[sensor] = heard
	}
	return pause < plan.Stale
}

// RangeOf returns that of the known values in some encoded runs.
func RangeOf(runs []byte) Range {
	values := NoValues()
	for len(runs) > 0 {
		var frame sample.Frame
		var run sample.Run
		size, isFrame := frame.Parse(runs)
		var err error
		if isFrame {
			run = valuesOf(&frame)
		} else if size, err = run.Parse(runs); err != nil {
			return AllValues()
		}
		part, _ := rangeOf(&run)
		values, runs = values.Hull(part), runs[size:]
	}
	return values
}

// valuesOf returns a run that has all of a frame's values, and nothing else of it.
func valuesOf(frame *sample.Frame) sample.Run {
	return sample.Run{Sensors: 1, Count: frame.Count, Wide: frame.Wide, Values: frame.Values}
}

func rangeOf(run *sample.Run) (values Range, allKnown bool) {
	if run.Quality == nil {
		if run.Wide {
			values = wideRange(run.Values)
		} else {
			values = narrowRange(run.Values)
		}
		if known(finite(values.Low)) && known(finite(values.High)) {
			return values, true
		}
	}
	values, allKnown = NoValues(), true
	for cell := range run.Count * run.Sensors {
		var v [1]float64
		decode(v[:], run, cell)
		if known(v[0]) && (run.Quality == nil || sample.Quality(run.Quality[cell])&(sample.Bad|sample.Uncertain) == 0) {
			values = values.Hull(Range{v[0], v[0]})
		} else {
			allKnown = false
		}
	}
	return values, allKnown
}

// narrowRange compares float32s as whole numbers, which takes no branches. A NaN then lies beyond an infinity.
func narrowRange(data []byte) Range {
	ordered := func(bits int32) int32 { return bits ^ bits>>31&math.MaxInt32 }
	low, high := int32(math.MaxInt32), int32(math.MinInt32)
	for ; len(data) >= 16; data = data[16:] {
		four := (*[16]byte)(data)
		a, b := ordered(int32(binary.LittleEndian.Uint32(four[:]))), ordered(int32(binary.LittleEndian.Uint32(four[4:])))
		c, d := ordered(int32(binary.LittleEndian.Uint32(four[8:]))), ordered(int32(binary.LittleEndian.Uint32(four[12:])))
		low, high = min(low, min(a, b), min(c, d)), max(high, max(a, b), max(c, d))
	}
	for ; len(data) >= 4; data = data[4:] {
		v := ordered(int32(binary.LittleEndian.Uint32(data)))
		low, high = min(low, v), max(high, v)
	}
	return Range{float64(math.Float32frombits(uint32(ordered(low)))), float64(math.Float32frombits(uint32(ordered(high))))}
}

// wideRange is narrowRange for float64s.
func wideRange(data []byte) Range {
	ordered := func(bits int64) int64 { return bits ^ bits>>63&math.MaxInt64 }
	low, high := int64(math.MaxInt64), int64(math.MinInt64)
	for ; len(data) >= 8; data = data[8:] {
		v := ordered(int64(binary.LittleEndian.Uint64(data)))
		low, high = min(low, v), max(high, v)
	}
	return Range{math.Float64frombits(uint64(ordered(low))), math.Float64frombits(uint64(ordered(high)))}
}
