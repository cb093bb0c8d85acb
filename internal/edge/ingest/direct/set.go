package direct

import "strings"

// Set has some of a device's sensors, with a bit for each. Equal sets are equal strings, and the empty one is "".
type Set string

// SetOf returns those of some number of sensors that pass a test.
func SetOf(sensors int, has func(sensor int) bool) Set {
	bits := make([]byte, (sensors+7)/8)
	for i := range sensors {
		if has(i) {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return Set(strings.TrimRight(string(bits), "\x00"))
}

// Has takes a sensor's place among the device's.
func (s Set) Has(sensor int) bool { return sensor/8 < len(s) && s[sensor/8]&(1<<(sensor%8)) != 0 }

func (s Set) minus(other Set) Set {
	if s == other {
		return ""
	}
	return SetOf(8*len(s), func(i int) bool { return s.Has(i) && !other.Has(i) })
}
