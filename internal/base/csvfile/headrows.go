package csvfile

import "fmt"

// HeadRow is a row beside the header that may say more of its columns.
type HeadRow struct {
	Line  int
	Cells []string // One for each column.
	// IsUnits says that the columns' units were taken from it, and IsTitle that it lies above the header.
	IsUnits, IsTitle bool
}

// HeadRows returns the rows between the header and the data, and those straight above the header that are as wide.
func (r *Reader) HeadRows() (rows []HeadRow) {
	l := &r.layout
	add := func(of row, isTitle bool) {
		cells := make([]string, len(r.Columns))
		copy(cells, of.cells)
		rows = append(rows, HeadRow{Line: of.line, Cells: cells, IsUnits: of.line == l.units.line, IsTitle: isTitle})
	}
	for i := len(l.titles) - 1; i >= 0 && len(l.titles[i].cells) == len(r.Columns); i-- {
		add(l.titles[i], true)
	}
	for _, below := range l.below {
		add(below, false)
	}
	return rows
}

// Label names a column for people. It is empty for one that has neither a heading nor values.
func (r *Reader) Label(column int) string {
	if heading := r.Columns[column].Heading; heading != "" || r.FirstCells(column) == nil {
		return heading
	}
	return fmt.Sprintf("column %d, which has no heading", column+1)
}
