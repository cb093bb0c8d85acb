package codec

import "math"

// chooser picks the style of each of a block's like columns. Only the encoder needs one, so
// nothing here is part of the format.
type chooser struct {
	*columns
	all    [][]int64 // Of the table in hand.
	index  int       // Of the column in hand.
	later  int       // The values in the tables after it.
	done   int
	pooled moments // Of the columns so far.
	own    moments
	// After a vain search for a better grid, short columns have the next at searchAt, unless they fit worse.
	searchAt   int
	wasInexact bool
	last       style // Of times.
	positions  []float64
	terms      [termLags][]float64
}

// begin moves on to another table.
func (ch *chooser) begin(cs *columns, all [][]int64) {
	rows, floats := len(all[0]), &cs.room.floats
	ch.columns, ch.all, ch.index, ch.positions = cs, all, 0, floats.empty(rows)
	ch.terms = [termLags][]float64{termSlow: floats.zeros(rows), termFast: floats.zeros(rows)}
}

// isThorough reports whether the column in hand gets every trial. Ever fewer do, since like sensors end up with like styles.
func (ch *chooser) isThorough() bool { return ch.done&(ch.done-1) == 0 }

// chooseForTimes is choose for a sensor's own times. The format gives each such column a style from scratch,
// but they are whole numbers, and their errors are like the last sensor's.
func (ch *chooser) chooseForTimes(column []int64) (style, []float64) {
	const tryEvery = 32
	ch.done++
	s := ch.style
	s.bell, s.memory = ch.last.bell, ch.last.memory
	all := survey{values: ch.positions[:0]}
	for _, stored := range column {
		v, _ := valueOf(stored, ch.wide)
		all.values = append(all.values, v)
	}
	s.grid = all.multiples(wholeNumbers)
	ch.place(&s, column)
	typical, repeats := ch.typicalChange(column)
	s.size = sizeOf(typical)
	ch.choosePredictor(&s, len(column), true)
	if ch.done%tryEvery == 1 || repeats > someRepeats {
		ch.chooseErrors(&s, column, repeats)
	}
	ch.last = s
	return s, ch.positions
}

// These are shares of a column's rows.
const someRepeats, mostlyRepeats = 0.05, 0.6

func sizeOf(change float64) int { return min(max(int(math.Round(4*log2(change))), -1400), 1400) }

func (ch *chooser) choose(column []int64) (style, []float64) {
	s := ch.style
	ch.done++
	ch.chooseGrid(&s, column)
	typical, repeats := ch.typicalChange(column)
	// A size that is nearly right isn't worth correcting in a short column.
	size := sizeOf(typical)
	if off := float64(size-s.size) / 4; ch.done == 1 || float64(off*off*float64(min(len(column), 12))) > 6 {
		s.size = size
	}
	refitted := ch.choosePredictor(&s, len(column)*(len(ch.all)-ch.index)+ch.later, ch.isThorough())
	if refitted || ch.isThorough() || s.grid != ch.style.grid || s.repeats || repeats > mostlyRepeats {
		ch.chooseErrors(&s, column, repeats)
	}
	return s, ch.positions
}

// chooseGrid keeps the last column's grid if it fits, and fills positions.
func (ch *chooser) chooseGrid(s *style, column []int64) {
	const short = 200
	if ch.done > 1 {
		if ch.place(s, column) && s.grid.even() {
			return
		}
		if len(column) < short && ch.done < ch.searchAt && (ch.wasInexact || !s.inexact) {
			return
		}
	}
	// Like sensors share a grid, which a short column can't show alone.
	defer ch.room.release(ch.room.height())
	values := append(ch.room.ints.empty(len(column)+surveyed/4), column...)
	for _, next := range ch.all[ch.index+1:] {
		if len(values) >= surveyed/4 {
			break
		}
		values = append(values, next...)
	}
	s.grid = newSurvey(ch.room, values, ch.wide).findGrid(s.grid, len(values))
	ch.place(s, column)
	if ch.searchAt, ch.wasInexact = 0, s.inexact; s.grid == ch.style.grid {
		ch.searchAt = 8 * ch.done
	}
}

// place fills positions. It reports whether the column is exactly on the grid, and
// shows no sign of a coarser one.
func (ch *chooser) place(s *style, column []int64) bool {
	g := &s.grid
	ch.positions, s.inexact = ch.positions[:0], false
	var last float64
	neighbours := len(column) < 50
	for _, stored := range column {
		v, ok := valueOf(stored, ch.wide)
		position := last
		switch {
		case !ok:
			s.inexact = true
		case g.even():
			point := g.point(v)
			position, s.inexact = float64(point), s.inexact || g.stored(g.indexAt(point), ch.wide) != stored
			neighbours = neighbours || math.Abs(position-last) == 1
		default:
			position, s.inexact = v, s.inexact || g.stored(g.index(v), ch.wide) != stored
		}
		ch.positions, last = append(ch.positions, position), position
	}
	return !s.inexact && neighbours
}

// typicalChange returns the mean size of a change, leaving out jumps, and the share of
// rows that repeat the last.
func (ch *chooser) typicalChange(column []int64) (typical, repeats float64) {
	typical = math.Inf(1)
	for range 3 {
		var sum, count float64
		limit := float64(6 * typical)
		for i, x := range ch.positions[1:] {
			if change := math.Abs(x - ch.positions[i]); change <= limit && change > 0 {
				sum, count = sum+change, count+1
			}
		}
		if count == 0 {
			typical = 1
			break
		}
		typical = sum / count
	}
	for i, v := range column[1:] {
		if v == column[i] {
			repeats++
		}
	}
	return max(typical, 1e-100), repeats / float64(len(column)-1)
}

// choosePredictor keeps the last column's predictor, or sends one fitted to this column
// or to all so far, whichever is cheapest. left is the number of values still to code.
func (ch *chooser) choosePredictor(s *style, left int, mayPool bool) (refitted bool) {
	rows := len(ch.positions)
	defer ch.room.release(ch.room.height())
	changes, size := ch.room.floats.zeros(maxLags+rows), quarters(s.size)
	at := newLevel(ch.positions[0])
	for i, x := range ch.positions {
		ch.terms[termSlow][i], ch.terms[termFast][i] = (at.slow-at.last)/size, (at.fast-at.last)/size
		if change := (x - at.last) / size; math.Abs(change) > jump {
			at, ch.terms[termSlow][i], ch.terms[termFast][i] = newLevel(x), 0, 0
		} else if i > 0 {
			changes[maxLags+i] = change
			at.add(x)
		}
	}
	lags := min(maxLags, max(rows/40, 2))
	terms := ch.terms
	if len(ch.surprises) > 0 {
		terms[termCommon], terms[termEarlier] = ch.common[1:], ch.common[:rows]
	}
	s.partners = [2]int{}
	if rows >= 200 && len(ch.surprises) > 0 {
		alone := ch.own.measure(changes, &[termLags][]float64{terms[termSlow], terms[termFast]}, min(lags, 4)).fit()
		s.partners = ch.findPartners(&alone, changes)
		for i, back := range s.partners {
			terms[termPartner+i] = ch.partner(back)
		}
	}
	own := ch.own.measure(changes, &terms, lags)
	ch.pooled.add(own)

	cost := func(p *predictor) float64 {
		c := &coder{mode: counting, width: math.MaxUint64}
		c.predictor(*p)
		return c.bits + 3
	}
	partnerCost := func(p *predictor) float64 {
		return float64(log2(float64(min(len(ch.surprises), maxPartner)+1)) * float64(min(max(p.weights[termPartner], -p.weights[termPartner]), 1)))
	}
	kept := s.predictor
	if mayPool {
		if p := ch.pooled.fit(); ch.pooled.bits(&p, float64(left))+cost(&p) < ch.pooled.bits(&kept, float64(left)) && ch.pooled.rows >= 20 {
			s.predictor = p
		}
	}
	if rows >= 40 {
		p := own.fit()
		if own.bits(&p, own.rows)+float64(1.3*cost(&p))+partnerCost(&p) < own.bits(&s.predictor, own.rows)+partnerCost(&s.predictor) {
			s.predictor = p
		}
	}
	return s.predictor != kept
}

// findPartners returns the two earlier columns whose surprises best explain what a
// column's own past does not.
func (ch *chooser) findPartners(alone *predictor, changes []float64) (partners [2]int) {
	weights := alone.floats()
	errs := ch.room.floats.zeros(min(len(ch.positions), 1200))
	for i := range errs {
		errs[i] = changes[maxLags+i] - float64(weights[termSlow]*ch.terms[termSlow][i]) - float64(weights[termFast]*ch.terms[termFast][i])
		for lag := 1; lag <= alone.terms-termLags; lag++ {
			errs[i] -= float64(weights[termLags+lag-1] * changes[maxLags+i-lag])
		}
	}
	reach := min(len(ch.surprises), maxPartner)
	if len(ch.all) > maxPartner {
		reach = min(reach, 8) // So many sensors are alike, and the common term serves them.
	}
	for n := range partners {
		var best, slope float64
		for back := 1; back <= reach; back++ {
			other := ch.partner(back)[:len(errs)]
			both, alone := dot(errs, other), dot(other, other)+1e-9
			if explained := both * both / alone; explained > best && back != partners[0] {
				best, slope, partners[n] = explained, both/alone, back
			}
		}
		for i, v := range ch.partner(partners[n])[:len(errs)] {
			errs[i] -= float64(slope * v)
		}
	}
	return partners
}
