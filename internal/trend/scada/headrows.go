package scada

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/csvfile"
)

// plainValue is a logger's word for a figure that stands for its ten minutes as a mean does.
var plainValue = regexp.MustCompile(`(?i)^(|smp|wvc|value)$`)

// readHeadRows finds, in a header of several rows, the one that says which figure each column has, and the one with their units.
// A heading that is merged over several figures is given to each. Other rows below the header are noted as unread.
func (f *File) readHeadRows() {
	columns := f.table.Columns
	rows := f.table.HeadRows()
	at := slices.IndexFunc(rows, func(r csvfile.HeadRow) bool { return slices.ContainsFunc(r.Cells[1:], statAlone.MatchString) })
	if f.figures = make([]string, len(columns)); at >= 0 {
		f.figures = rows[at].Cells
	}
	needsUnits := at >= 0 && rows[at].IsUnits
	for i := range columns {
		if needsUnits && columns[i].Unit == f.figures[i] {
			columns[i].Unit = ""
		}
	}
	for i, r := range rows {
		switch {
		case i == at || r.IsTitle || r.IsUnits:
		case needsUnits:
			needsUnits = false
			for j, unit := range r.Cells {
				columns[j].Unit = cmp.Or(columns[j].Unit, strings.Trim(unit, "()[] -"))
			}
		default:
			f.unreadLines = append(f.unreadLines, r.Line)
		}
	}
	for i := 1; i < len(columns); i++ {
		if c, left := &columns[i], &columns[i-1]; c.Heading == "" && f.figures[i] != "" && f.figures[i-1] != "" {
			c.Heading, c.Name, c.Unit = left.Heading, left.Name, cmp.Or(c.Unit, left.Unit)
		}
	}
}

// figureOf returns what a column has of its sensor, given what its heading says. It is absent for a figure such as a total.
func (f *File) figureOf(column, byHeading int) int {
	word := f.figures[column]
	switch _, stat := cutStat(statAlone, word); {
	case byHeading == absent || plainValue.MatchString(word):
		return byHeading
	case byHeading == mean || stat == byHeading:
		return stat
	}
	return absent
}

// Notes says what was passed over, besides the columns in LeftOut and the values that the File counts.
func (f *File) Notes() (notes []string) {
	for _, line := range f.unreadLines {
		notes = append(notes, fmt.Sprintf("Line %d, below the headings, was not read. A column counts as a mean unless its heading, or a row beside that, says min, max or std.", line))
	}
	return append(notes, f.table.QualityNotes()...)
}
