package codec

import (
	"math"
)

// style is how a column is coded. Like sensors share it, and then it costs next to nothing.
type style struct {
	grid      grid
	inexact   bool // Some values are off the grid.
	repeats   bool // Each row first says whether it repeats the last.
	size      int  // Of a typical change, in quarter powers of two.
	predictor predictor
	partners  [2]int // How many columns back; zero for none.
	bell      int
	memory    int // Index into memories.
}

// memories are the numbers of rows over which the size of the error is averaged.
var memories = [...]float64{1000, 64, 16, 5}

const (
	maxPartner = 128
	cacheSize  = 1 << 12
	// jump is the error, in its usual sizes, that is taken for a step to a new level.
	jump = 14
)

// columns codes the value columns of one table, in order. A value is its ordered bits.
type columns struct {
	room  *room
	wide  bool
	style style
	learnt
	// surprises has, for each earlier column that varied, its errors in typical changes.
	surprises [][]float64
	common    []float64 // Their mean, with a zero before it.
	changes   []float64
	zeros     []float64
	cache     map[int64]int64 // The last value seen at a point of an inexact grid.
}

// learnt is what coding adapts, apart from the cache.
type learnt struct {
	listed, constant, isWhole                               chance
	newGrid, newPredictor, newErrors, inexact, repeated     chance
	cached, inCell                                          chance
	repeat                                                  [8]chance
	starts, sizes, wholes, constants, escapes, slips, flaws sizes
	start                                                   int64
	lastConstant                                            int64
}

func (r *room) newColumns(rows int, wide bool) columns {
	cs := columns{room: r, wide: wide, common: r.floats.zeros(rows + 1), changes: r.floats.zeros(maxLags + rows), zeros: r.floats.zeros(rows), cache: r.cache()}
	cs.style.predictor = firstPredictor
	if !wide {
		cs.style.grid.notation = binary32
	}
	return cs
}

// codeValues codes a column as it is. When writing, choose gives its style, and its values' positions.
func (cs *columns) codeValues(c *coder, column []int64, choose func([]int64) (style, []float64)) {
	constant := true
	for _, v := range column {
		constant = constant && v == column[0]
	}
	if c.flag(&cs.constant, constant) {
		cs.lastConstant = cs.codeConstant(c, column[0])
		for i := range column {
			column[i] = cs.lastConstant
		}
		return
	}
	next, positions := cs.style, []float64(nil)
	if c.mode == writing {
		next, positions = choose(column)
	}
	cs.codeStyle(c, next)
	var surprise []float64
	if old := len(cs.surprises) - maxPartner - 1; old >= 0 { // It is too far back to be a partner.
		surprise, cs.surprises[old] = cs.surprises[old], nil
		clear(surprise)
	} else {
		surprise = cs.room.floats.zeros(len(column))
	}
	cs.codeRows(c, column, positions, surprise)

	cs.surprises = append(cs.surprises, surprise)
	share := 1 / float64(min(len(cs.surprises), 32))
	for i, s := range surprise {
		cs.common[i+1] += float64((s - cs.common[i+1]) * share)
	}
}

// codeConstant is cheap for the small whole numbers of switches and states.
func (cs *columns) codeConstant(c *coder, stored int64) int64 {
	v, ok := valueOf(stored, cs.wide)
	if c.flag(&cs.isWhole, ok && wholeNumbers.stored(wholeNumbers.index(v), cs.wide) == stored) {
		return wholeNumbers.stored(c.number(&cs.wholes, wholeNumbers.index(v)), cs.wide)
	}
	return cs.lastConstant + c.number(&cs.constants, stored-cs.lastConstant)
}

func (cs *columns) codeStyle(c *coder, next style) {
	s := &cs.style
	if c.flag(&cs.newGrid, next.grid != s.grid) {
		s.grid = c.grid(next.grid)
		clear(cs.cache)
	}
	s.inexact, s.repeats = c.flag(&cs.inexact, next.inexact), c.flag(&cs.repeated, next.repeats)
	s.size = min(max(s.size+int(c.number(&cs.sizes, int64(next.size-s.size))), -1400), 1400)
	if c.flag(&cs.newPredictor, next.predictor != s.predictor) {
		s.predictor = c.predictor(next.predictor)
	}
	for i := range s.partners {
		if s.partners[i] = 0; s.predictor.weights[termPartner+i] != 0 {
			s.partners[i] = int(c.below(uint64(next.partners[i]), uint64(min(len(cs.surprises), maxPartner)+1)))
		}
	}
	if c.flag(&cs.newErrors, next.bell != s.bell || next.memory != s.memory) {
		s.bell, s.memory = int(c.below(uint64(next.bell), uint64(len(bells)))), int(c.below(uint64(next.memory), uint64(len(memories))))
	}
}

func (cs *columns) partner(back int) []float64 {
	if back == 0 {
		return cs.zeros
	}
	return cs.surprises[len(cs.surprises)-back]
}

// codeRows is the hot loop. Every product is converted to float64 before it is added,
// which stops a compiler from fusing the two and so giving other bits.
func (cs *columns) codeRows(c *coder, column []int64, positions, surprise []float64) {
	s := &cs.style
	weights, size := s.predictor.floats(), quarters(s.size)
	lags := max(s.predictor.terms-termLags, 0)
	var own [maxLags]float64 // Oldest first, as in changes.
	for i := range lags {
		own[lags-1-i] = weights[termLags+i]
	}
	first, second, bell, memory := cs.partner(s.partners[0]), cs.partner(s.partners[1]), bells[s.bell], memories[s.memory]
	spread, seen, history := float64(size*quarters(s.predictor.gain)), 4.0, 0
	if s.repeats {
		cs.repeat = [8]chance{}
	}

	isPlaced := positions != nil && s.grid.even() && !s.inexact // Its points say all.
	var x float64
	column[0], x = cs.codeFirst(c, column[0])
	at := newLevel(x)
	for i := 1; i < len(column); i++ {
		others := float64(weights[termCommon]*cs.common[i+1]) + float64(weights[termEarlier]*cs.common[i]) +
			float64(weights[termPartner]*first[i]) + float64(weights[termPartner2]*second[i])
		change := float64(weights[termSlow]*(at.slow-at.last)) + float64(weights[termFast]*(at.fast-at.last)) + float64(others*size)
		expected := at.last + (change + dot(own[:lags], cs.changes[maxLags+i-lags:]))
		if s.repeats {
			same := c.flag(&cs.repeat[history], column[i] == column[i-1])
			if history = history << 1 & 7; same {
				column[i], cs.changes[maxLags+i], history = column[i-1], 0, history|1
				at.add(at.last)
				continue
			}
		}
		if isPlaced {
			x = float64(cs.codePoint(c, bell, int64(positions[i]), expected, spread))
		} else {
			column[i], x = cs.codeValue(c, bell, column[i], at.last, expected, spread)
		}
		miss := x - expected
		if !(math.Abs(miss) < maxModeled) {
			miss = 0
		}
		surprise[i], cs.changes[maxLags+i] = atMost(atLeast(miss/size, -6), 6), x-at.last
		if limit := float64(jump * atLeast(spread, size)); math.Abs(miss) > limit {
			at, cs.changes[maxLags+i], miss = newLevel(x), 0, limit
		} else {
			at.add(x)
		}
		seen = atMost(seen+1, memory)
		spread += (math.Abs(miss) - spread) / seen
	}
}

// codeFirst codes a column's first value against that of the column before.
func (cs *columns) codeFirst(c *coder, stored int64) (int64, float64) {
	g := &cs.style.grid
	v, ok := valueOf(stored, cs.wide)
	if !ok {
		v = 0
	}
	key := g.index(v)
	if g.even() {
		key = g.point(v)
	}
	cs.start += c.number(&cs.starts, key-cs.start)
	return cs.codeExact(c, stored, v, cs.start)
}

// codeValue returns the stored value, and its position for the predictor: its point
// on an even grid, or else its number.
func (cs *columns) codeValue(c *coder, b *bell, stored int64, last, expected, spread float64) (int64, float64) {
	g := &cs.style.grid
	v, ok := 0.0, false
	if c.mode != reading {
		v, ok = valueOf(stored, cs.wide)
	}
	if g.even() {
		point := int64(last)
		if ok {
			point = g.point(v)
		}
		return cs.codeExact(c, stored, v, cs.codePoint(c, b, point, expected, spread))
	}
	if !ok {
		v = last
	}
	// The lattice is uneven, so the value goes as a cell of even ones and then a place within it.
	if !(math.Abs(expected) < maxModeled) {
		expected = last
	}
	reach := math.Abs(expected) + float64(3*spread)
	cell := max(g.spacing(reach), trimmed(reach, 0)/(1<<44))
	edge := func(n int64) int64 { return g.index(float64(float64(n) * cell)) }
	var index, n, nearest, nearestEdge int64
	if c.mode != reading {
		index, nearest = g.index(v), rounded(v/cell)
		if n, nearestEdge = nearest, edge(nearest); nearestEdge > index {
			n--
		}
	}
	n = c.near(b, n, bounded(expected/cell), atMost(atLeast(spread/cell, 0.05), maxIndex), &cs.escapes)
	low, high := nearestEdge, nearestEdge
	if c.mode == reading || n != nearest {
		low = edge(n)
	}
	if c.mode == reading || n+1 != nearest {
		high = edge(n + 1)
	}
	if c.flag(&cs.inCell, low <= index && index < high) {
		index = low + int64(c.below(uint64(index-low), uint64(high-low)))
	} else {
		index = low + c.number(&cs.slips, index-low)
	}
	return cs.codeExact(c, stored, v, index)
}

// codePoint codes one of an even grid.
func (cs *columns) codePoint(c *coder, b *bell, point int64, expected, spread float64) int64 {
	// Rounding to the grid adds to the error that was measured, and is added again by the bins.
	square := float64(spread * spread)
	spread = math.Sqrt(atLeast(atLeast(square-0.053, float64(square/4)), 1e-4))
	return c.near(b, point, bounded(expected), atMost(spread, maxIndex), &cs.escapes)
}

// atLeast and atMost are max and min, for a limit that is not zero, and is NaN only if v is. Those take several times as long.
func atLeast(v, limit float64) float64 {
	if v < limit {
		return limit
	}
	return v
}

func atMost(v, limit float64) float64 {
	if v > limit {
		return limit
	}
	return v
}

func bounded(v float64) float64 {
	if math.Abs(v) < maxIndex {
		return v
	}
	return 0
}

// codeExact codes whatever sets a value apart from its key: its point on an even grid,
// or else its index.
func (cs *columns) codeExact(c *coder, stored int64, v float64, key int64) (int64, float64) {
	g := &cs.style.grid
	index, position := key, float64(key)
	if g.even() {
		index = g.indexAt(key)
	} else if position = g.number(key); !(math.Abs(position) < maxModeled) {
		position = 0
	}
	if !cs.style.inexact && c.mode != reading {
		return stored, position
	}
	if !cs.style.inexact {
		return g.stored(index, cs.wide), position
	}
	if known, ok := cs.cache[key]; ok && c.flag(&cs.cached, stored == known) {
		return known, position
	}
	if g.even() {
		index += c.number(&cs.slips, g.index(v)-index)
	}
	onGrid := g.stored(index, cs.wide)
	stored = onGrid + c.number(&cs.flaws, stored-onGrid)
	if len(cs.cache) >= cacheSize {
		clear(cs.cache)
	}
	cs.cache[key] = stored
	return stored, position
}
