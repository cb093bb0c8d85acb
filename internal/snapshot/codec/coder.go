package codec

import (
	"math"
	"math/bits"
)

type mode int

const (
	writing mode = iota
	reading
	counting // Adds up the bits that writing would take.
)

// coder is a range coder that works in both directions, so that the format is written
// down once. Each method takes the value to write and returns the value coded: when
// reading, it ignores the one and gives what it read.
type coder struct {
	mode  mode
	low   uint64 // When reading, the code's distance above the range's start.
	width uint64
	data  []byte
	next  int
	bits  float64
	// One that counts may also list what it adds.
	isTrial bool
	trial   trial
}

func newWriter(dst []byte) *coder { return &coder{width: math.MaxUint64, data: dst} }

func newReader(data []byte) *coder {
	c := &coder{mode: reading, width: math.MaxUint64, data: data}
	for range 8 {
		c.low = c.low<<8 | c.byte()
	}
	return c
}

// byte reads zeros beyond the end, which the writer leaves off.
func (c *coder) byte() uint64 {
	if c.next++; c.next > len(c.data) {
		return 0
	}
	return uint64(c.data[c.next-1])
}

// narrow takes size units from start.
func (c *coder) narrow(unit, start, size uint64) {
	switch c.mode {
	case counting:
		bits := bitsOf(unit * size)
		if c.bits += bits; c.isTrial {
			c.trial = append(c.trial, term{bits: bits})
		}
	case reading:
		c.low -= unit * start
		for c.width = unit * size; c.width < 1<<56; c.width <<= 8 {
			c.low = c.low<<8 | c.byte()
		}
	default:
		c.add(unit * start)
		for c.width = unit * size; c.width < 1<<56; c.width <<= 8 {
			c.data, c.low = append(c.data, byte(c.low>>56)), c.low<<8
		}
	}
}

func (c *coder) add(n uint64) {
	var carry uint64
	c.low, carry = bits.Add64(c.low, n, 0)
	for i := len(c.data) - 1; carry != 0; i-- {
		if c.data[i]++; c.data[i] != 0 {
			carry = 0
		}
	}
}

// finish returns the shortest bytes that lie in the range.
func (c *coder) finish() []byte {
	c.add(1<<56 - 1)
	data := append(c.data, byte(c.low>>56))
	for len(data) > 1 && data[len(data)-1] == 0 {
		data = data[:len(data)-1]
	}
	return data
}

// chance is the learnt probability of a flag. The zero value is even odds.
type chance struct {
	bias int32 // Of true, in 65536ths above a half.
	seen int32
}

func (c *coder) flag(p *chance, v bool) bool {
	const one, slowest = 1 << 16, 250
	unit, ones := c.width>>16, uint64(one/2+p.bias)
	if c.mode == reading {
		v = c.low < unit*ones
	}
	target := int32(one/2 - 16)
	if v {
		c.narrow(unit, 0, ones)
	} else {
		c.narrow(unit, ones, one-ones)
		target = -target
	}
	p.seen = min(p.seen+1, slowest)
	p.bias += (target - p.bias) / (p.seen + 1)
	return v
}

// below codes a number under n, all being equally likely.
func (c *coder) below(v, n uint64) uint64 {
	if n <= 1 {
		return 0
	}
	if extra := bits.Len64(n-1) - 32; extra > 0 {
		high := c.below(v>>extra, (n-1)>>extra+1)
		return high<<extra | c.below(v&(1<<extra-1), 1<<extra)
	}
	unit := c.width / n
	if c.mode == reading {
		v = min(c.low/unit, n-1)
	}
	c.narrow(unit, v, 1)
	return v
}

// sizes learns how large some whole numbers are. The zero value expects small ones.
type sizes struct {
	zero, negative, same, longer chance
	further                      [8]chance
	last                         int
}

// number codes any whole number: its length in bits against the last one's, then its bits.
func (c *coder) number(m *sizes, v int64) int64 {
	if c.flag(&m.zero, v == 0) {
		return 0
	}
	negative, size := c.flag(&m.negative, v < 0), uint64(v)
	if v < 0 {
		size = -size
	}
	length, at := bits.Len64(size)-1, m.last
	if !c.flag(&m.same, length == at) {
		step := -1
		if at == 0 || at < 63 && c.flag(&m.longer, length > at) {
			step = 1
		}
		at += step
		for i := 0; 0 < at && at < 63 && c.flag(&m.further[min(i, len(m.further)-1)], length != at); i++ {
			at += step
		}
	}
	m.last = at
	size = 1<<at | c.below(size&(1<<at-1), 1<<at)
	if negative {
		size = -size
	}
	return int64(size)
}

// once codes a number that has no like to learn from.
func (c *coder) once(v int64) int64 {
	zigzag := uint64(v<<1) ^ uint64(v>>63)
	length := uint64(bits.Len64(zigzag))
	if short := c.below(min(length, 3), 4); short < 3 {
		length = short
	} else {
		length = 3 + c.below(length-3, 62)
	}
	if length == 0 {
		return 0
	}
	top := uint64(1) << (length - 1)
	zigzag = top | c.below(zigzag&(top-1), top)
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (c *coder) either(v bool) bool { return c.flag(&chance{}, v) }

// log2 is accurate to 0.005. Unlike the standard library's, it gives the same bits on
// every architecture, and so do the choices that the encoder makes with it.
func log2(x float64) float64 {
	b := math.Float64bits(x)
	m := math.Float64frombits(b&(1<<52-1)|1023<<52) - 1
	return float64(int(b>>52&2047)-1023) + m + float64(float64(0.3431*m)*(1-m))
}
