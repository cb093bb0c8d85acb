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

func dayOf(farm int, v trend.Value) sensorsDay {
	return sensorsDay{farm, v.Sensor, v.Group, v.Period / trend.Day}
}

var seed = maphash.MakeSeed()

func checksum(v trend.Value) uint32 {
	bits := math.Float32bits
	return 1 | uint32(maphash.Comparable(seed, [...]uint32{bits(v.Mean), bits(v.Min), bits(v.Max), bits(v.Deviation)}))
}

// news is what a value is to those before it.
type news int

const (
	first         news = iota
	repeat             // Of the same numbers.
	contradiction      // Of one that stood until now.
	disputed           // Two others have contradicted each other.
	dropped            // An earlier reading of the same files has found that.
)

// These are no checksums, since those are odd.
const inDispute, wasInDispute = 2, 4

// add compares the numbers only if it is to check them.
func (s Seen) add(farm int, v trend.Value, check bool) news {
	day := dayOf(farm, v)
	if s[day] == nil {
		s[day] = new([trend.Day]uint32)
	}
	sum, before := checksum(v), &s[day][v.Period%trend.Day]
	switch {
	case *before == 0:
		*before = sum
		return first
	case *before == sum || !check:
		return repeat
	case *before == wasInDispute:
		return dropped
	case *before == inDispute:
		return disputed
	}
	*before = inDispute
	return contradiction
}

// forget makes ready to read the same files again. No value that was in dispute will then be visited, or make its line odd.
// It reports whether there is any.
func (s Seen) forget() (hasDisputes bool) {
	for _, day := range s {
		for i, sum := range day {
			if day[i] = 0; sum == inDispute || sum == wasInDispute {
				day[i], hasDisputes = wasInDispute, true
			}
		}
	}
	return hasDisputes
}
