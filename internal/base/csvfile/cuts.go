package csvfile

// A row with too few cells was cut short, or its writer leaves off empty cells at the end. One that does so, does it often.

// loneWithin is how many lines must lie between two short rows for each to be taken for a cut.
const loneWithin = 100

// cuts finds the rows that may end in the middle of a cell.
type cuts struct {
	widths    []int // Each column's longest cell so far.
	leavesOff bool
	lastShort int // A line, or zero.
	cut       int // The column in which the current row may have been cut, or -1.
}

func newCuts(first []row, columns int) cuts {
	short := 0
	for _, row := range first {
		if len(row.cells) < columns {
			short++
		}
	}
	// In a file of a few rows, nothing shows what is usual.
	return cuts{widths: make([]int, columns), leavesOff: short > min(1, len(first)/10), cut: -1}
}

func (c *cuts) note(cells []string, line int) {
	c.cut = -1
	if last := len(cells) - 1; last < len(c.widths)-1 {
		c.leavesOff = c.leavesOff || c.lastShort != 0 && line-c.lastShort <= loneWithin
		if c.lastShort = line; !c.leavesOff && filled(cells[last]) && len(cells[last]) < c.widths[last] {
			c.cut = last
		}
	}
	for i, cell := range cells[:min(len(cells), len(c.widths))] {
		c.widths[i] = max(c.widths[i], len(cell))
	}
}

// MayBeCut reports whether the current row ends in a column where the rows around it go on, with less than others have there.
func (r *Reader) MayBeCut(column int) bool { return column == r.cuts.cut }
