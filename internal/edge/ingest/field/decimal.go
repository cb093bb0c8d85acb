package field

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/windsnap/windsnap/internal/sample"
)

// maxDigits keeps a decimal's digits, and its power of ten, exact in a float64.
const maxDigits = 15

var tens = [maxDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// Decimal reads a short plain number, such as -12.75, and reports false for any other text.
func Decimal(text []byte) (float64, bool) {
	if number, n := CutDecimal(text); n > 0 && n == len(text) {
		return number, true
	}
	return 0, false
}

// CutDecimal is Decimal for the start of a text. It returns the number's length, or zero.
// One division of exact values rounds as strconv.ParseFloat does.
func CutDecimal(text []byte) (number float64, length int) {
	sign := 1.0
	if len(text) > 0 && text[0] == '-' {
		sign, length = -1, 1
	}
	whole, count := Digits(text[length:])
	length += count
	var fraction uint64
	var places int
	if length < len(text) && text[length] == '.' {
		if fraction, places = Digits(text[length+1:]); places > 0 {
			length += 1 + places
		}
	}
	if count+places == 0 || count+places > maxDigits {
		return 0, 0
	}
	return sign * (float64(float64(int64(whole))*tens[places]) + float64(int64(fraction))) / tens[places], length
}

// Digits reads up to 19 at the start of a text, eight at a time, and says how many.
func Digits(text []byte) (number uint64, count int) {
	const most, each = 19, 0x0101010101010101
	for count+8 <= min(len(text), most) {
		word := binary.LittleEndian.Uint64(text[count:]) ^ '0'*each
		n := bits.TrailingZeros64((word+0x76*each|word)&(0x80*each)) / 8 // Adding 0x76 sets the top bit of a byte over 9.
		word <<= uint(64 - 8*n)
		word = word * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
		word = word * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
		number, count = number*uint64(int64(tens[n]))+word*(10000<<32+1)>>32, count+n
		if n < 8 {
			return number, count
		}
	}
	for ; count < min(len(text), most) && text[count]-'0' <= 9; count++ {
		number = 10*number + uint64(text[count]-'0')
	}
	return number, count
}

// TimeIn returns the time that is some units after 1970, unless that is too late to have one.
func TimeIn(number uint64, unit sample.Time) (sample.Time, bool) {
	high, low := bits.Mul64(number, uint64(unit))
	return sample.Time(low), high == 0 && low <= math.MaxInt64
}
