package codec

import (
	"bytes"
	"math"
	"slices"
	"strconv"
)

const surveyed = 600 // Distinct values that a search for the grid looks at.

// survey is some of a sensor's values, from which the encoder finds its grid.
type survey struct {
	room   *room
	wide   bool
	stored []int64 // Distinct and rising.
	values []float64
}

func newSurvey(r *room, stored []int64, wide bool) *survey {
	distinct := distinctOf(r, stored[:min(len(stored), 8*surveyed)])
	s := &survey{room: r, wide: wide, stored: distinct[:0], values: r.floats.empty(len(distinct))}
	// Thinning keeps neighbours together: the smallest differences show the step.
	const together = 20
	for i, b := range distinct {
		if v, ok := valueOf(b, wide); ok && i/together%(len(distinct)/surveyed+1) == 0 {
			s.stored, s.values = append(s.stored, b), append(s.values, v)
		}
	}
	return s
}

// distinctOf returns each value once, in rising order. Most repeat, so it sifts those out before it sorts.
func distinctOf(r *room, stored []int64) []int64 {
	const slotBits = 11
	var seen [1 << slotBits]int64
	rising := r.ints.empty(len(stored))
	for _, v := range stored {
		if slot := &seen[uint64(v)*0x9e3779b97f4a7c15>>(64-slotBits)]; *slot != v || v == 0 {
			*slot, rising = v, append(rising, v)
		}
	}
	slices.Sort(rising)
	return slices.Compact(rising)
}

// cost estimates the bits that the surveyed values take on a grid, up to a constant. It may give up once that must exceed a limit.
func (s *survey) cost(g grid, limit float64) float64 {
	c := &coder{mode: counting, width: math.MaxUint64}
	var slips, flaws sizes
	low, high := s.values[0], s.values[len(s.values)-1]
	widest := g.spacing(max(-low, high))
	if g.even() && g.whole {
		widest = float64(widest * g.step)
	} else if g.even() {
		widest = g.step
	}
	mostSaved := log2(widest)
	for i, v := range s.values {
		index, saved := g.index(v), mostSaved
		if g.even() {
			c.number(&slips, index-g.indexAt(g.point(v)))
		} else {
			saved = log2(g.spacing(max(math.Abs(v), (high-low)/64)))
		}
		c.number(&flaws, s.stored[i]-g.stored(index, s.wide))
		if c.bits -= saved; c.bits-float64(mostSaved*float64(len(s.values)-1-i)) > limit {
			return math.Inf(1)
		}
	}
	return c.bits
}

func gridCost(g grid) float64 {
	c := &coder{mode: counting, width: math.MaxUint64}
	c.grid(g)
	return c.bits
}

// findGrid returns the cheapest grid that it can find for rows values, starting from
// one that costs nothing to name.
func (s *survey) findGrid(known grid, rows int) grid {
	if len(s.values) == 0 {
		return known
	}
	weight := float64(rows) / float64(len(s.values))
	best, least := known, float64(s.cost(known, math.Inf(1))*weight)
	try := func(g grid) {
		naming := gridCost(g)
		if cost := float64(s.cost(g, (least-naming)/weight)*weight) + naming; cost < least {
			best, least = g, cost
		}
	}
	lattices := s.lattices()
	for _, l := range lattices {
		if l.notation == places {
			try(s.multiples(l))
		} else {
			try(grid{lattice: l})
		}
	}
	for _, l := range []lattice{best.lattice, lattices[0]} {
		if step, origin, through0, ok := s.converter(l); ok {
			for _, bits := range []int{3, 8, 12, 16, 20, 23, 27, 32, 40, 52} {
				try(grid{lattice: l, step: trimmed(through0, bits)})
				short := trimmed(step, bits)
				at := s.values[len(s.values)/2] // The origin makes up for the step's error around here.
				origin := origin + float64(math.Round((at-origin)/step)*(step-short))
				unit := float64(trimmed(l.spacing(math.Abs(at)), 0) / 64)
				try(grid{lattice: l, step: short, origin: float64(math.Round(math.Remainder(origin, short)/unit) * unit)})
			}
		}
		if best.lattice == lattices[0] {
			break
		}
	}
	return best
}

// trimmed rounds v to some bits after its first.
func trimmed(v float64, bits int) float64 {
	drop := uint64(1) << (52 - bits)
	return math.Float64frombits((math.Float64bits(v) + drop/2) &^ (drop - 1))
}

// lattices returns the notations that the values may have been written in, a binary one first.
func (s *survey) lattices() []lattice {
	var exact, near int
	for _, v := range s.values {
		switch single := float64(float32(v)); {
		case single == v:
			exact++
		case math.Abs(single-v) < float64(math.Abs(v)*1e-14):
			near++
		}
	}
	base := lattice{}
	if 10*(exact+near) >= 9*len(s.values) {
		base = lattice{notation: binary32, single: s.wide, printed: near > 0}
	}
	const most = 100
	placeCounts, digitCounts, text := make([]int, 0, most), make([]int, 0, most), make([]byte, 0, 32)
	for i := 0; i < len(s.values); i += len(s.values)/most + 1 {
		if base.notation == binary32 {
			text = strconv.AppendFloat(text[:0], math.Abs(float64(float32(s.values[i]))), 'e', -1, 32)
		} else {
			text = strconv.AppendFloat(text[:0], math.Abs(s.values[i]), 'e', 12, 64) // Short of any last-digit noise.
		}
		mantissa, power, _ := bytes.Cut(text, []byte("e"))
		exponent, _ := strconv.Atoi(string(power))
		count := max(len(bytes.TrimRight(mantissa, "0"))-1, 1)
		placeCounts, digitCounts = append(placeCounts, min(max(count-1-exponent, 0), maxPower)), append(digitCounts, count)
	}
	out := []lattice{base}
	for n, counts := range [][]int{placeCounts, digitCounts} {
		slices.Sort(counts)
		for _, count := range slices.Compact([]int{counts[len(counts)*3/4], counts[len(counts)*19/20], counts[len(counts)-1]}) {
			out = append(out, lattice{places + notation(n), count, base.single, base.printed})
		}
	}
	return out
}

// multiples returns the coarsest whole grid that holds all the values.
func (s *survey) multiples(l lattice) grid {
	var step int64
	first := l.index(s.values[0])
	for _, v := range s.values {
		for rest := l.index(v) - first; rest != 0; {
			step, rest = rest, step%rest
		}
		if step == 1 || step == -1 {
			break
		}
	}
	step = min(max(step, -step, 1), 1<<30)
	return grid{lattice: l, whole: true, step: float64(step), origin: float64((first%step + step) % step)}
}

// converter looks for even steps that are well above the lattice's own. It returns the
// best line through them, and the step of the best one through zero.
func (s *survey) converter(l lattice) (step, origin, through0 float64, ok bool) {
	if len(s.values) < 4 {
		return 0, 0, 0, false
	}
	gaps := s.room.floats.zeros(len(s.values) - 1)
	for i := range gaps {
		gaps[i] = s.values[i+1] - s.values[i]
	}
	slices.Sort(gaps)
	blur := 1.5 * l.spacing(max(-s.values[0], s.values[len(s.values)-1]))
	if l.notation == binary64 {
		blur *= 4 // A float64 has usually been through a few roundings.
	}
	for _, guess := range []float64{gaps[len(gaps)/10], gaps[0], gaps[0] / 2, gaps[0] / 3, gaps[0] / 4, gaps[0] / 5} {
		if step, ok = refine(gaps, guess, float64(blur)); ok {
			break
		}
	}
	if !ok {
		return 0, 0, 0, false
	}
	// The line is fitted outwards from the middle, so that its step is right before it is trusted far.
	middle := len(s.values) / 2
	anchor, reach := s.values[middle], 4.0
	for {
		var count, sumN, sumV, sumNN, sumNV float64
		for _, v := range s.values {
			n := math.Round((v - anchor - origin) / step)
			if miss := math.Abs(v - anchor - origin - float64(n*step)); math.Abs(n) <= reach && miss < min(step/3, float64(blur*4)+float64(step*1e-3)) {
				count, sumN, sumV, sumNN, sumNV = count+1, sumN+n, sumV+(v-anchor), sumNN+float64(n*n), sumNV+float64(n*(v-anchor))
			}
		}
		if spread := float64(count*sumNN) - float64(sumN*sumN); count >= 4 && spread > 0 && reach > 16 {
			step = (float64(count*sumNV) - float64(sumN*sumV)) / spread
			origin = (sumV - float64(step*sumN)) / count
		}
		if !(step > 0) || reach > 64 && reach*step > s.values[len(s.values)-1]-s.values[0] {
			break
		}
		reach *= 4
	}
	origin += anchor
	var sumNN, sumNV float64
	for _, v := range s.values {
		n := math.Round((v-origin)/step) + math.Round(origin/step)
		sumNN, sumNV = sumNN+float64(n*n), sumNV+float64(n*v)
	}
	return step, origin, sumNV / sumNN, step > 1e-90 && sumNV > 0 && sumNN > 0
}

// refine improves a step from the gaps that are multiples of it, smallest first, and
// reports whether nearly all are.
func refine(gaps []float64, step, blur float64) (float64, bool) {
	if step < 2*blur {
		return 0, false
	}
	var sum, steps float64
	misfits, doubt := 0, blur
	for _, gap := range gaps {
		n := math.Round(gap / step)
		switch allowed := blur + float64(n*doubt); {
		case n > 0 && math.Abs(gap-float64(n*step)) <= min(allowed, step/3):
			sum, steps = sum+gap, steps+n
			step, doubt = sum/steps, min(doubt, 2*blur/math.Sqrt(steps))
		case allowed < step/3 || n < 8:
			misfits++
		}
	}
	return step, 10*misfits <= len(gaps)
}
