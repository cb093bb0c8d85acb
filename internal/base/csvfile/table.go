// Package csvfile reads CSV as people really save it: gzipped, UTF-16 or
// Windows-1252, with any usual separator, decimal mark or line end, and with title,
// unit and empty rows.
//
// A file gives the same values as its clean form. Where it has two readings, the
// error names the line and the value. The layout is judged from the first megabyte,
// and memory does not grow with the file.
package csvfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A site's machine may have no zones of its own.
)

// MaxRow is the longest row, in bytes.
const MaxRow = 1 << 20

// Options settles what a file may leave open. The zero value reads a recording.
type Options struct {
	// IsHeader recognises the header row of a table of text. If it is nil, the header
	// is the row of names above the first row of numbers.
	IsHeader func(cells []string) bool
	Decimal  string // "point", "comma", or "" to judge from the file.
	Dates    string // "day-first", "month-first", or "" to judge from the file.
	Zone     string // Of times that name none, such as "Europe/Berlin". "" is UTC.
	// AnyOrder says that rows need not rise in time, so a step back is no sign that the clocks went back.
	AnyOrder bool
}

// Column is one heading. Name is empty for a column without one.
type Column struct {
	Heading string // As written.
	Name    string // Without a unit in brackets.
	Unit    string // From those brackets or from a row of units.
	Text    bool   // Its first rows hold words, and no number.
}

// Error is a fault at one place in a file.
type Error struct {
	Line   int
	Column string // Its heading, if the fault is in one cell.
	Reason string
	// Odd says that the fault is the row's own, and leaves no doubt about how to read the others.
	Odd bool
}

func (e *Error) Error() string {
	if e.Column == "" {
		return fmt.Sprintf("line %d: %s", e.Line, e.Reason)
	}
	return fmt.Sprintf("line %d, column %q: %s", e.Line, e.Column, e.Reason)
}

// Reader gives a table's rows in order.
type Reader struct {
	Columns []Column

	options Options
	zone    *time.Location
	guard   *rowGuard
	csv     *csv.Reader
	layout  layout
	marks   []byte      // Each column's decimal mark, or 0 if nothing tells.
	marked  map[int]int // By column of qualities, how many samples it has called bad.
	cells   []string
	line    int
	// followsHead says that the header came again just before the row.
	followsHead bool
	cuts        cuts
	err         error
}

// ErrNoHeader says that no row names the columns.
var ErrNoHeader = errors.New("no row names the columns")

// Open reads as far as the header.
func Open(in io.Reader, o Options) (*Reader, error) {
	if !slices.Contains([]string{"", "point", "comma"}, o.Decimal) {
		return nil, fmt.Errorf("the decimal mark is 'point' or 'comma', not %q", o.Decimal)
	}
	if !slices.Contains([]string{"", dayFirst, monthFirst}, o.Dates) {
		return nil, fmt.Errorf("dates are '%s' or '%s', not %q", dayFirst, monthFirst, o.Dates)
	}
	zone, err := time.LoadLocation(o.Zone)
	if err != nil {
		return nil, fmt.Errorf("%q is not a time zone such as Europe/Berlin", o.Zone)
	}
	text, err := decode(in)
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReaderSize(text, MaxRow)
	start, err := buffered.Peek(MaxRow)
	var rest io.Reader = buffered
	switch {
	case err == nil:
		start = start[:bytes.LastIndexAny(start, "\r\n")+1]
	case errors.Is(err, io.EOF):
		rest = bytes.NewReader(bytes.TrimSuffix(start, []byte{0x1a}))
	default:
		return nil, fmt.Errorf("the file is damaged or cut short: %w", err)
	}
	if bytes.IndexByte(start[:min(len(start), 1024)], 0) >= 0 {
		return nil, errNotText
	}
	r := &Reader{options: o, zone: zone, guard: &rowGuard{Reader: rest, crOnly: bytes.IndexByte(start, '\n') < 0}}
	if r.guard.crOnly {
		start = bytes.ReplaceAll(start, []byte("\r"), []byte("\n"))
	}
	if r.layout, err = findLayout(start, o.IsHeader); err != nil {
		return nil, err
	}
	r.Columns, r.marks = r.layout.columns(), r.layout.decimalMarks(o)
	r.cuts = newCuts(r.layout.data, len(r.Columns))
	r.csv = newCSV(r.guard, r.layout.separator)
	r.csv.ReuseRecord = true
	return r, nil
}

func newCSV(in io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(in)
	r.Comma, r.FieldsPerRecord, r.LazyQuotes, r.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return r
}

func trim(cell string) string {
	cell = legible(cell)
	if n := len(cell); n > 0 && cell[0] > ' ' && cell[0] < 0x80 && cell[n-1] > ' ' && cell[n-1] < 0x80 {
		return cell
	}
	return strings.Trim(cell, " \t\r\n\u00a0\u200b\ufeff")
}

func filled(cell string) bool { return trim(cell) != "" }

// isComment reports whether a row begins with a # that is not a spreadsheet's error value.
func isComment(cells []string) bool {
	return strings.HasPrefix(cells[0], "#") && !missing[strings.ToLower(cells[0])]
}

// Next moves to the next row of data. It passes over empty rows, # comments, page numbers and
// repeats of the header or its titles. When it returns false, see Err.
func (r *Reader) Next() bool {
	r.followsHead = false
	for r.err == nil {
		r.guard.sinceRow = 0
		cells, err := r.csv.Read()
		if errors.Is(err, io.EOF) {
			return false
		} else if errors.Is(err, errLongRow) {
			r.err = &Error{Line: r.line + 1, Reason: err.Error()}
			return false
		} else if err != nil {
			r.err = &Error{Line: r.line + 1, Reason: "the file is damaged or cut short: " + err.Error()}
			return false
		}
		r.cells = cells
		r.line, _ = r.csv.FieldPos(0)
		hasTooMany := len(cells) > len(r.Columns) && (slices.ContainsFunc(cells[len(r.Columns):], filled) || r.layout.mayBeSplit(cells))
		switch {
		case r.line <= r.layout.lastHeadLine || !slices.ContainsFunc(cells, filled) || isComment(cells) || r.layout.isPageFurniture(cells):
		case r.layout.repeatsHead(cells):
			r.followsHead = true
		case r.swallowsRows(hasTooMany):
			r.err = &Error{Line: r.line, Reason: "a quote is opened and never closed"}
		case hasTooMany:
			r.err = &Error{Line: r.line, Odd: true, Reason: fmt.Sprintf("the row has %d cells and the header has %d: a cell that holds '%c' needs quotes around it",
				len(cells), len(r.Columns), r.layout.separator)}
		default:
			r.cuts.note(cells, r.line)
			return true
		}
	}
	return false
}

// swallowsRows reports whether a quote of the current row runs on into another: to the file's end, or past the quote that opens a later cell.
func (r *Reader) swallowsRows(hasTooMany bool) bool {
	for i, cell := range r.cells {
		isLast := i == len(r.cells)-1
		if strings.Contains(cell, "\n") && (isLast || strings.Contains(cell, `"`)) && (hasTooMany || strings.Count(cell, string(r.layout.separator)) >= len(r.Columns)-1) {
			return true
		}
	}
	return false
}

// FollowsHead reports whether the header came again just before the current row.
func (r *Reader) FollowsHead() bool { return r.followsHead }

// HasTitles reports whether any row lies above the header.
func (r *Reader) HasTitles() bool { return len(r.layout.titles) > 0 }

// Err is what ended the rows, or nil at the end of the file.
func (r *Reader) Err() error { return r.err }

// Resume lets Next go on after an Odd error.
func (r *Reader) Resume() { r.err = nil }

// Line is the current row's line in the file, from 1.
func (r *Reader) Line() int { return r.line }

// Text returns a cell of the current row, trimmed. A cell that the row lacks is empty.
func (r *Reader) Text(column int) string { return cellAt(r.cells, column) }

func cellAt(cells []string, column int) string {
	if column < 0 || column >= len(cells) {
		return ""
	}
	return trim(cells[column])
}

// Errorf describes a fault in a cell of the current row.
func (r *Reader) Errorf(column int, format string, args ...any) error {
	return r.fault(false, column, format, args...)
}

// Oddf is Errorf for an Odd fault.
func (r *Reader) Oddf(column int, format string, args ...any) error {
	return r.fault(true, column, format, args...)
}

func (r *Reader) fault(isOdd bool, column int, format string, args ...any) error {
	e := &Error{Line: r.line, Odd: isOdd, Reason: fmt.Sprintf(format, args...)}
	if column >= 0 && column < len(r.Columns) {
		e.Column = r.Columns[column].Heading
	}
	return e
}
