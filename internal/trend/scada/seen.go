package scada

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Seen has a checksum of each value that some files have given. Its size goes by the values, however far apart they lie.
type Seen map[sensorsWeeks][]seenValue // By rising period.

type sensorsWeeks struct {
	farm, sensor int
	group        sample.Group
	fortnight    trend.Period
}

type seenValue struct {
	period trend.Period
	sum    uint32
}

// sumOf returns where a value's checksum is, which is zero if it is new.
func (s Seen) sumOf(farm int, v trend.Value) *uint32 {
	weeks := sensorsWeeks{farm, v.Sensor, v.Group, v.Period / (14 * trend.Day)}
	list := s[weeks]
	i, found := slices.BinarySearchFunc(list, v.Period, func(e seenValue, p trend.Period) int { return cmp.Compare(e.period, p) })
	if !found {
		list = slices.Insert(list, i, seenValue{period: v.Period})
		s[weeks] = list
	}
	return &list[i].sum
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

// add takes a contradiction for a new value if it is not to check them.
func (s Seen) add(farm int, v trend.Value, check bool) news {
	sum, before := checksum(v), s.sumOf(farm, v)
	switch {
	case *before == 0:
		*before = sum
		return first
	case *before == sum:
		return repeat
	case !check:
		return first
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
	for _, list := range s {
		for i, was := range list {
			if list[i].sum = 0; was.sum == inDispute || was.sum == wasInDispute {
				list[i].sum, hasDisputes = wasInDispute, true
			}
		}
	}
	return hasDisputes
}
