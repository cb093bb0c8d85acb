package codec

import (
	"math"
)

// notation is a way of writing numbers, which only has room for some of them.
type notation uint8

const (
	binary64 notation = iota
	binary32
	places // A fixed number of decimal places.
	digits // A fixed number of significant digits.
)

const (
	maxPower   = 22 // The largest power of ten that a float64 holds exactly.
	maxDigits  = 15
	maxIndex   = 1 << 52
	maxModeled = 1e100
)

var tens = func() (t [maxPower + maxDigits + 2]float64) {
	for i := range t {
		t[i] = math.Pow10(i)
	}
	return t
}()

// lattice is the numbers of one notation, indexed in rising order.
type lattice struct {
	notation notation
	count    int  // Of places or digits.
	single   bool // The number was then rounded to a float32,
	printed  bool // and that was printed to 15 digits.
}

// ordered maps a float's bits to integers in the same order, and back.
func ordered(b int64) int64 { return b ^ int64(uint64(b>>63)>>1) }

func ordered32(b int32) int32 { return b ^ int32(uint32(b>>31)>>1) }

func shifted(v float64, power int) float64 {
	if power < 0 {
		return v / tens[-power]
	}
	return float64(v * tens[power])
}

func rounded(v float64) int64 {
	if !(math.Abs(v) < maxIndex) {
		return int64(math.Copysign(maxIndex, v))
	}
	return int64(math.RoundToEven(v))
}

// decade returns the power of ten of the last digit of size.
func (l lattice) decade(size float64) int {
	// It starts from below. 1233/4096 is just under the logarithm of two.
	power := (int(math.Float64bits(size)>>52&2047)-1023)*1233>>12 - l.count
	for power = min(max(power, -maxPower), maxPower); power < maxPower && !(shifted(size, -power) < tens[l.count]); {
		power++
	}
	return power
}

// index returns the index of the number nearest to v.
func (l lattice) index(v float64) int64 {
	switch l.notation {
	case binary64:
		return ordered(int64(math.Float64bits(v)))
	case binary32:
		return int64(ordered32(int32(math.Float32bits(float32(v)))))
	case places:
		return rounded(shifted(v, l.count))
	}
	power := l.decade(math.Abs(v))
	index := int64(power+maxPower)*9*int64(tens[l.count-1]) + rounded(shifted(math.Abs(v), -power))
	if v < 0 {
		return -index
	}
	return index
}

func (l lattice) number(index int64) float64 {
	switch l.notation {
	case binary64:
		return math.Float64frombits(uint64(ordered(index)))
	case binary32:
		return float64(math.Float32frombits(uint32(ordered32(int32(index)))))
	case places:
		return shifted(float64(index), -l.count)
	}
	size, least := max(index, -index, 0), int64(tens[l.count-1])
	decades := min(max(size-least, 0)/(9*least), 2*maxPower)
	return math.Copysign(shifted(float64(size-decades*9*least), int(decades)-maxPower), float64(index))
}

// spacing returns the distance between the numbers around size.
func (l lattice) spacing(size float64) float64 {
	power := math.Float64frombits(math.Float64bits(max(size, 1e-36)) & (2047 << 52))
	switch l.notation {
	case binary64:
		return power / (1 << 52)
	case binary32:
		return power / (1 << 23)
	case places:
		return 1 / tens[l.count]
	}
	return shifted(1, l.decade(size))
}

// stored returns the ordered bits that a number is kept as.
func (l lattice) stored(index int64, wide bool) int64 {
	if l.notation == binary32 && !wide || l.notation == binary64 && wide {
		return index
	}
	v := l.number(index)
	if !wide {
		return lattice{notation: binary32}.index(v)
	}
	if l.single {
		v = float64(float32(v))
	}
	if l.printed && v != 0 {
		text := lattice{notation: digits, count: maxDigits}
		v = text.number(text.index(v))
	}
	return lattice{}.index(v)
}

// valueOf returns the number in stored bits, and whether a model can work with it.
func valueOf(stored int64, wide bool) (float64, bool) {
	l := lattice{}
	if !wide {
		l.notation = binary32
	}
	v := l.number(stored)
	return v, math.Abs(v) < maxModeled
}

// grid is the values that a sensor can give: a lattice, and perhaps only those of its
// numbers that are nearest to origin + n*step, as from a converter.
type grid struct {
	lattice
	// With places, origin and step may be whole, in units of the last place.
	whole        bool
	origin, step float64
}

// even reports whether the grid's points are counted in steps.
func (g *grid) even() bool { return g.step > 0 }

// point returns the count of the step nearest to v.
func (g *grid) point(v float64) int64 {
	if g.whole {
		v = shifted(v, g.count)
	}
	return rounded((v - g.origin) / g.step)
}

// indexAt returns the lattice index of a step.
func (g *grid) indexAt(point int64) int64 {
	v := g.origin + float64(g.step*float64(point))
	if g.whole {
		return rounded(v)
	}
	return g.index(v)
}

func (c *coder) grid(g grid) grid {
	g.notation = notation(c.below(uint64(g.notation), 4))
	switch g.notation {
	case places:
		g.count = int(c.below(uint64(g.count), maxPower+1))
		g.whole = c.either(g.whole)
	case digits:
		g.count, g.whole = int(c.below(uint64(g.count-1), maxDigits))+1, false
	default:
		g.count, g.whole = 0, false
	}
	g.single, g.printed = c.either(g.single), c.either(g.printed)
	if g.whole {
		g.step, g.origin = float64(c.once(int64(g.step))), float64(c.once(int64(g.origin)))
	} else {
		g.step, g.origin = c.float(g.step), c.float(g.origin)
	}
	return g
}

// float is cheap for a number with few significant bits.
func (c *coder) float(v float64) float64 {
	fraction, exponent := math.Frexp(v)
	mantissa := int64(fraction * (1 << 53))
	for exponent -= 53; mantissa != 0 && mantissa%2 == 0; exponent++ {
		mantissa /= 2
	}
	if mantissa = c.once(mantissa); mantissa == 0 {
		return 0
	}
	return math.Ldexp(float64(mantissa), int(min(max(c.once(int64(exponent)), -500), 400)))
}
