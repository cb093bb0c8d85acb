package scada

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/csvfile"
)

// plainValue is a logger's word for a figure that stands for its ten minutes as a mean does.
var plainValue = regexp.MustCompile(`(?i)^(|smp|wvc|value)$`)

// readHeadRows finds, in a header of several rows, the one that says which figure each column has, and the one with their units.
// A heading that is merged over several figures is given to each. Other rows below the header are noted as unread.
func (f *File) readHeadRows() {
	columns := f.table.Columns
	rows := f.table.HeadRows()
	at := slices.IndexFunc(rows, namesFigures)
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
				columns[j].Unit = cmp.Or(columns[j].Unit, bare(unit))
			}
		default:
			f.unread = append(f.unread, r)
		}
	}
	for i := 1; i < len(columns); i++ {
		if c, left := &columns[i], &columns[i-1]; c.Heading == "" && f.figures[i] != "" && f.figures[i-1] != "" {
			c.Heading, c.Name, c.Unit = left.Heading, left.Name, cmp.Or(c.Unit, left.Unit)
		}
	}
}

// namesFigures reports whether a row has words such as Max and Avg. Among units, "min" is minutes.
func namesFigures(r csvfile.HeadRow) bool {
	return slices.ContainsFunc(r.Cells[1:], func(cell string) bool { return statAlone.MatchString(cell) && (cell != "min" || !r.IsUnits) })
}

// checkMerged refuses a heading that is merged over columns whose figures are told only in words that were not understood.
func (f *File) checkMerged(column int) error {
	next := column + 1
	if next == len(f.table.Columns) || f.table.Columns[next].Heading != "" || f.table.Label(next) == "" {
		return nil
	}
	for _, r := range f.unread {
		if r.Cells[column] != "" && r.Cells[next] != "" {
			return fmt.Errorf("line %d has %.40q and %.40q under %q, and only one can be its mean: write avg, min, max or std there", r.Line, r.Cells[column], r.Cells[next], f.table.Columns[column].Heading)
		}
	}
	return nil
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

// Notes says what was passed over, besides the columns in LeftOut.
func (f *File) Notes() (notes []string) {
	for _, r := range f.unread {
		notes = append(notes, fmt.Sprintf("Line %d, below the headings, was not read. A column counts as a mean unless its heading, or a row beside that, says min, max or std.", r.Line))
	}
	notes = append(notes, f.table.QualityNotes()...)
	if f.Impossible > 0 {
		notes = append(notes, fmt.Sprintf("%s left out, for being impossible. The first is in %v.", api.Count(f.Impossible, "value"), f.FirstImpossible))
	}
	if f.Repeated > 0 {
		notes = append(notes, api.Count(f.Repeated, "value")+" left out, for repeating an earlier line.")
	}
	if f.Odd.Count > 0 {
		notes = append(notes, fmt.Sprintf("%s left out, wholly or in part. The file has %s.", api.Count(f.Odd.Count, "odd line"), api.Count(f.Odd.lines, "line")))
	}
	return notes
}
