package codec

import "math"

const (
	bellSteps = 32 // Table entries in one mean absolute error.
	bellReach = 24 // Mean absolute errors on either side.
	bellBits  = 26
	// bellBins is how many bins on either side of the prediction have a symbol.
	bellBins = 400
	guesses  = 1 << 10
)

// bell is the cumulative distribution of a prediction's error, in mean absolute errors.
type bell struct {
	below [2*bellSteps*bellReach + 2]float64
	guess [guesses]float64 // The error at which below reaches each share.
}

// bells go from nearly normal to very heavy-tailed.
var bells = [...]*bell{newBell(64, 1.23), newBell(8, 1.11), newBell(4, 0.90), newBell(2, 0.30)}

// newBell tabulates Student's t with power-1 degrees of freedom. The tables are part of
// the format, so they are made with exactly rounded operations only.
func newBell(power int, scale float64) *bell {
	b, total := &bell{}, 0.0
	for i := range 2 * bellSteps * bellReach {
		z := (float64(i) + 0.5 - bellSteps*bellReach) / bellSteps / scale
		density := 1 / (1 + float64(z*z)/float64(power-1))
		for p := 2; p < power; p *= 2 {
			density = float64(density * density)
		}
		total += density + 1e-5/(1+math.Abs(z))
		b.below[i+1] = total
	}
	b.below[len(b.below)-1] = total
	const room = 1<<bellBits - 4*bellBins - 1<<14 // The rest gives every bin a share, and the escape one.
	share := 0
	for i := range b.below {
		b.below[i] = float64(b.below[i] / total * room)
		for ; share < guesses && b.below[i] >= (float64(share)+0.5)*room/guesses; share++ {
			b.guess[share] = (float64(i) - 0.5 - bellSteps*bellReach) / bellSteps
		}
	}
	return b
}

// start returns the share of all bins under bin, whose lower edge is at first+bin*width in the table.
func (b *bell) start(first, width float64, bin int) uint64 {
	at := first + float64(float64(bin)*width)
	if !(at > 0) {
		at = 0
	} else if at > 2*bellSteps*bellReach {
		at = 2 * bellSteps * bellReach
	}
	i := int(at)
	return uint64(int64(b.below[i]+float64((at-float64(i))*(b.below[i+1]-b.below[i]))) + int64(2*(bin+bellBins)))
}

// bounds returns the shares at which a bin begins and ends. The last is the escape.
func (b *bell) bounds(first, width float64, bin int) (low, high uint64) {
	low, high = b.start(first, width, bin), b.start(first, width, bin+1)
	switch bin {
	case -bellBins:
		low = 0
	case bellBins:
		high = 1 << bellBits
	}
	return low, high
}

// near codes a whole number that should be about mean, give or take spread.
func (c *coder) near(b *bell, v int64, mean, spread float64, escape *sizes) int64 {
	// Bins are between an eighth and a sixteenth of the spread, or single numbers.
	shift := max(0, int(math.Float64bits(spread)>>52)-1023-3)
	floor := math.Floor(mean + 0.5)
	base, scale := int64(floor), bellSteps/spread
	first, width := float64((floor-0.5-mean)*scale)+bellSteps*bellReach, float64(float64(int64(1)<<shift)*scale)
	unit, bin := c.width>>bellBits, bellBins
	var low, high uint64
	if c.mode != reading {
		if far := (v - base) >> shift; -bellBins <= far && far < bellBins {
			bin = int(far)
		}
		low, high = b.bounds(first, width, bin)
	} else {
		target := c.low / unit
		guess := (float64(b.guess[min(target>>(bellBits-10), guesses-1)]*bellSteps) + bellSteps*bellReach - first) / width
		bin = min(max(int(guess+bellBins)-bellBins, -bellBins), bellBins)
		low, high = b.start(first, width, bin), b.start(first, width, bin+1)
		for ; target < low && bin > -bellBins; bin-- {
			low, high = b.start(first, width, bin-1), low
		}
		for ; target >= high && bin < bellBins; bin++ {
			low, high = high, b.start(first, width, bin+2)
		}
		if bin == -bellBins || bin == bellBins {
			low, high = b.bounds(first, width, bin)
		}
	}
	if c.narrow(unit, low, high-low); c.isTrial {
		t := &c.trial[len(c.trial)-1]
		t.isError, t.first, t.width, t.bin = true, first, width, int32(bin)
	}
	switch {
	case bin == bellBins:
		return base + c.number(escape, v-base)
	case shift == 0:
		return base + int64(bin)
	}
	return base + int64(bin)<<shift + int64(c.below(uint64(v-base)&(1<<shift-1), 1<<shift))
}
