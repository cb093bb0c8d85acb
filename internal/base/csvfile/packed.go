package csvfile

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

// packedLayouts are the dates and times that are written with no marks, by their number of digits.
var packedLayouts = map[int]string{8: "20060102", 10: "2006010215", 12: "200601021504", 17: "20060102150405.000"}

var (
	namesDate  = regexp.MustCompile(`(?i)date|datum|yymm`)
	namesCount = regexp.MustCompile(`(?i)unix|epoch|elapsed`)
)

// unpack writes a stamp such as 2024070113 with marks. It leaves any other cell as it is.
func unpack(cell string) string {
	layout, text := packedLayouts[len(cell)], cell
	if layout == "" || strings.Trim(cell, digits) != "" {
		return cell
	}
	if point := strings.IndexByte(layout, '.'); point > 0 {
		text = cell[:point] + "." + cell[point:]
	}
	switch t, err := time.Parse(layout, text); {
	case err != nil || t.Year() < 1900 || t.Year() > 2099:
		return cell
	case len(cell) == 8:
		return t.Format(time.DateOnly)
	default:
		return t.Format(time.DateTime + ".000")
	}
}

// isPacked reports whether a column may have the times, and all of its first rows are such stamps.
func (r *Reader) isPacked(column int) bool {
	c := r.Columns[column]
	isNamed := namesTime(c.Name) || namesDate.MatchString(c.Heading)
	if !isNamed && column > 0 || namesCount.MatchString(c.Heading) || timeUnitOf(c) != 0 && timeUnitOf(c) != day {
		return false
	}
	cells := r.FirstCells(column)
	for _, cell := range cells {
		if unpack(cell) == cell {
			return false
		}
	}
	return len(cells) > 0 && (isNamed || cells[0] != cells[len(cells)-1])
}

// isPackedClock reports whether a column's numbers are evenly spaced only as times of day, such as 1250, 1300 and 1310.
func (r *Reader) isPackedClock(column int) bool {
	steps, clockSteps := map[int]bool{}, map[int]bool{}
	var last, lastClock int
	for i, cell := range r.FirstCells(column) {
		n, err := strconv.Atoi(cell)
		if err != nil || n < 0 || n > 240000 || n%100 > 59 || n/100%100 > 59 {
			return false
		}
		clock := n/10000*3600 + n/100%100*60 + n%100
		if i > 0 {
			steps[n-last], clockSteps[clock-lastClock] = true, true
		}
		last, lastClock = n, clock
	}
	return len(clockSteps) < len(steps)
}

// FirstCells returns what a column has in the file's first rows.
func (r *Reader) FirstCells(column int) (cells []string) {
	for _, row := range r.layout.data {
		if cell := cellAt(row.cells, column); cell != "" && !isComment(row.cells) {
			cells = append(cells, cell)
		}
	}
	return cells
}
