package codec

import (
	"slices"
)

// Some sensors use only a few uneven points of their grid. Such a column is coded as
// the list of its distinct values, and then as each row's rank in that list.

// wholeNumbers is the lattice of ranks, and of other counts that are coded as a column.
var wholeNumbers = lattice{notation: places}

// alone codes a column that has nothing to learn from, and no list. A writer that is given no style chooses one, and returns it.
func (c *coder) alone(r *room, column []int64, wide bool, chosen *style) style {
	defer r.release(r.height())
	cs := r.newColumns(len(column), wide)
	choose := func([]int64) (style, []float64) { return *chosen, nil }
	if c.mode == writing && chosen == nil {
		r.ofAlone = chooser{}
		r.ofAlone.begin(&cs, [][]int64{column})
		choose = r.ofAlone.choose
	}
	cs.codeValues(c, column, choose)
	return cs.style
}

// code codes one column. A chooser is needed only for writing.
func (cs *columns) code(c *coder, column []int64, ch *chooser) {
	var list []int64
	var ofList style
	if c.mode == writing {
		list = ch.chooseList(column, &ofList)
	}
	if !c.flag(&cs.listed, list != nil) {
		cs.codeValues(c, column, ch.choose)
		return
	}
	if count := 1 + c.below(uint64(len(list)-1), uint64(len(column))); c.mode == reading {
		list = make([]int64, count)
	}
	c.alone(cs.room, list, cs.wide, &ofList)
	if c.mode == writing {
		for i, v := range column {
			rank, _ := slices.BinarySearch(list, v)
			column[i] = wholeNumbers.stored(int64(rank), cs.wide)
		}
	}
	cs.codeValues(c, column, ch.choose)
	for i, stored := range column {
		rank, _ := valueOf(stored, cs.wide)
		column[i] = list[min(max(wholeNumbers.index(rank), 0), int64(len(list)-1))]
	}
}

// chooseList returns a column's distinct values, if listing them should pay. It then sets their style.
func (ch *chooser) chooseList(column []int64, ofList *style) []int64 {
	const leastRows, mostRanks = 200, 1 << 20
	if len(column) < leastRows || ch.done >= 8 && ch.listed.bias < -28000 {
		return nil
	}
	defer ch.room.release(ch.room.height())
	list := distinctOf(ch.room, column)
	if len(list) < 3 || 4*len(list) > 3*len(column) || len(list) > mostRanks {
		return nil
	}
	// A row saves the bits that tell its value from the unused points around it.
	g := ch.style.grid
	if ch.done == 0 || !ch.place(&style{grid: g}, column) {
		g = newSurvey(ch.room, list, ch.wide).findGrid(g, len(column))
	}
	keys := ch.room.floats.zeros(len(list))
	for i, stored := range list {
		v, _ := valueOf(stored, ch.wide)
		if keys[i] = float64(g.index(v)); g.even() {
			keys[i] = float64(g.point(v))
		}
	}
	var saved float64
	for i, v := range column[1:] {
		if v == column[i] {
			continue
		}
		if rank, _ := slices.BinarySearch(list, v); 0 < rank && rank < len(list)-1 {
			saved += log2(max((keys[rank+1]-keys[rank-1])/2, 1))
		}
	}
	if saved < float64(2*len(list)+100) {
		return nil
	}
	trial := newWriter([]byte{0})
	if *ofList = trial.alone(ch.room, list, ch.wide, nil); !(0.8*saved > float64(8*len(trial.data))) {
		return nil
	}
	return slices.Clone(list)
}
