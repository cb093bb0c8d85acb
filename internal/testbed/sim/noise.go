package sim

import (
	"math"

	"github.com/windsnap/windsnap/internal/sample"
)

// Salts keep the random streams that come from one key apart.
const (
	saltRates = -1 - iota
	saltFarm
	saltTurbine
	saltPhase
	saltGrid
	saltOnset
)

const golden = 0x9e3779b97f4a7c15

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// derive returns the nth key below a key.
func derive(key uint64, n int) uint64 { return mix(key + uint64(n)*golden) }

// signed maps 16 bits of a hash evenly onto -1 to 1.
func signed(h uint64) float64 { return float64(int16(h)) / (1 << 15) }

// bell maps a hash onto a bell curve with a standard deviation of 1. It never passes
// 3.5, so noise alone cannot trip a rule however long a test runs.
func bell(h uint64) float64 {
	sum := int64(int16(h)) + int64(int16(h>>16)) + int64(int16(h>>32)) + int64(int16(h>>48))
	return float64(sum) * (0.8660254 / (1 << 15))
}

// wander moves smoothly between -1 and 1, to a new random value every period.
func wander(key uint64, at, period sample.Time) float64 {
	knot := int(at / period)
	x := float64(at%period) / float64(period)
	a, b := signed(derive(key, knot)), signed(derive(key, knot+1))
	return a + (b-a)*x*x*(3-2*x)
}

const sineBits = 12

var sines = func() (table [1 << sineBits]float32) {
	for i := range table {
		table[i] = float32(math.Sin(2 * math.Pi * float64(i) / float64(len(table))))
	}
	return table
}()

// sine takes an angle in which 2^64 is a whole turn.
func sine(angle uint64) float64 { return float64(sines[angle>>(64-sineBits)]) }

// perHz is the angle that a 1 Hz tone turns through in a nanosecond.
const perHz = (1 << 64) / 1e9
