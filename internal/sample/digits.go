package sample

import (
	"math"
	"math/bits"
	"strconv"
)

// AppendNarrow appends a value that a float32 holds. Samples are kept in that form whenever it loses
// nothing, so the value may have been sent as a float32, such as 96.2, or as just this number, such as 2147483648.
// It has a float32's fewest digits only if it has no short exact form.
func AppendNarrow(dst []byte, v float64) []byte {
	if isShort(v) {
		return strconv.AppendFloat(dst, v, 'g', -1, 64)
	}
	return strconv.AppendFloat(dst, v, 'g', -1, 32)
}

// isShort reports whether a number is whole, has at most 15 digits, or is a 16-bit register scaled by a power of two.
func isShort(v float64) bool {
	if v == math.Trunc(v) || math.IsNaN(v) {
		return true
	}
	fraction, exponent := math.Frexp(math.Abs(v))
	mantissa := uint64(fraction * (1 << 53))
	zeros := bits.TrailingZeros64(mantissa)
	odd, places := mantissa>>zeros, 53-zeros-exponent // The number is odd / 2^places, or odd * 5^places / 10^places.
	return odd < 1<<16 || float64(odd)*math.Ldexp(math.Pow10(places), -places) < 1e15
}
