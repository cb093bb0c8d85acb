package field

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/windsnap/windsnap/internal/base/swar"
	"github.com/windsnap/windsnap/internal/sample"
)

// maxDigits keeps a decimal's digits, and its power of ten, exact in a float64.
const maxDigits = 15

var tens = [maxDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

var wholeTens = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19}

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
	var sign uint64
	if len(text) > 0 && text[0] == '-' {
		sign, length = 1<<63, 1
	}
	digits, count := fewDigits(text[length:])
	length += count
	var places int
	if length < len(text) && text[length] == '.' {
		var fraction uint64
		if fraction, places = Digits(text[length+1:]); places > 0 {
			digits, length = digits*wholeTens[places]+fraction, length+1+places
		}
	}
	if count+places == 0 || count+places > maxDigits {
		return 0, 0
	}
	return math.Float64frombits(math.Float64bits(float64(int64(digits))/tens[places]) | sign), length
}

// fewDigits is quicker than Digits for the two or three before a point. With over 19, only the count is right.
func fewDigits(text []byte) (number uint64, count int) {
	for ; count < len(text) && text[count]-'0' <= 9; count++ {
		number = 10*number + uint64(text[count]-'0')
	}
	return number, count
}

// Digits reads up to 19 at the start of a text, eight at a time, and says how many.
func Digits(text []byte) (number uint64, count int) {
	const most = 19
	if len(text) < 24 {
		return fewDigits(text[:min(len(text), most)])
	}
	if number, count = eightDigits(binary.LittleEndian.Uint64(text)); count < 8 {
		return number, count
	}
	more, n := eightDigits(binary.LittleEndian.Uint64(text[8:]))
	if number = number*wholeTens[n] + more; n < 8 {
		return number, 8 + n
	}
	more, n = eightDigits(binary.LittleEndian.Uint64(text[16:]) & (1<<(8*(most-16)) - 1))
	return number*wholeTens[n] + more, 16 + n
}

func eightDigits(word uint64) (number uint64, count int) {
	word ^= zeroDigits
	count = swar.First(swar.Above(word, 9))
	return worthOf(word << uint(64-8*count)), count
}

// worthOf takes a digit's value in each byte, the highest first.
func worthOf(word uint64) uint64 {
	word = word * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	return (word * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff) * (10000<<32 + 1) >> 32
}

// TimeIn returns the time that is some units after 1970, unless that is too late to have one.
func TimeIn(number uint64, unit sample.Time) (sample.Time, bool) {
	high, low := bits.Mul64(number, uint64(unit))
	return sample.Time(low), high == 0 && low <= math.MaxInt64
}
