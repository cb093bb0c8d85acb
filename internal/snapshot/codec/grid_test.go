package codec

import (
	"math"
	"sort"
	"testing"
)

// Stored blocks depend on it, at every boundary.
func TestADecadeIsTheFirstInWhichASizeHasFewEnoughDigits(t *testing.T) {
	sizes := []float64{0, math.Inf(1), math.NaN()}
	for power := -200; power <= 200; power++ {
		for _, size := range []float64{math.Pow10(power / 4), math.Ldexp(1, power)} {
			sizes = append(sizes, math.Nextafter(size, 0), size, math.Nextafter(size, math.Inf(1)))
		}
	}
	for l := (lattice{notation: digits, count: 1}); l.count <= maxDigits; l.count++ {
		for _, size := range sizes {
			want := sort.Search(2*maxPower, func(i int) bool { return shifted(size, maxPower-i) < tens[l.count] }) - maxPower
			if got := l.decade(size); got != want {
				t.Errorf("%v in %d digits ends at decade %d, want %d", size, l.count, got, want)
			}
		}
	}
}

func TestALongSignalThatRepeatsExactlyGoesToZstd(t *testing.T) {
	r := runOf(20_000, 4, true, func(row, sensor int) float64 { return math.Sqrt(float64((row%97*31 + sensor) % 97)) })
	if block := roundTrip(t, r.Append(nil)); block[0] != formatZstd {
		t.Errorf("it has format %d", block[0])
	}
}
