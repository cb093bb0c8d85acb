package scada

import (
	"hash/maphash"
	"math"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Seen has a checksum of each value that some files have given, or zero.
type Seen map[sensorsDay]*[trend.Day]uint32

type sensorsDay struct {
	farm, sensor int
	group        sample.Group
	day          trend.Period
}

var seed = maphash.MakeSeed()

// add reports whether a value's sensor has had one for its ten minutes and, if so, whether that was another.
func (s Seen) add(farm int, v trend.Value) (isRepeat, differs bool) {
	day := sensorsDay{farm, v.Sensor, v.Group, v.Period / trend.Day}
	if s[day] == nil {
		s[day] = new([trend.Day]uint32)
	}
	bits := math.Float32bits
	sum, before := 1|uint32(maphash.Comparable(seed, [...]uint32{bits(v.Mean), bits(v.Min), bits(v.Max), bits(v.Deviation)})), &s[day][v.Period%trend.Day]
	if *before == 0 {
		*before = sum
		return false, false
	}
	return true, *before != sum
}
