package csvfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

type row struct {
	line  int
	cells []string // Trimmed.
}

func (r row) count(is func(string) bool) (n int) {
	for _, c := range r.cells {
		if c != "" && is(c) {
			n++
		}
	}
	return n
}

// is reports whether some cells, once trimmed, are the row's.
func (r row) is(cells []string) bool {
	return slices.EqualFunc(cells, r.cells, func(a, b string) bool { return trim(a) == b })
}

func (r row) mostly(is func(string) bool) bool { return 2*r.count(is) > r.count(filled) }

// layout is what the start of a file shows.
type layout struct {
	separator     rune
	titles        []row // Those above the header.
	header, units row
	below         []row // All between the header and the data.
	lastHeadLine  int
	data          []row // The first rows, as evidence for decimal marks and dates.
	usualWidth    int   // Their median number of cells.
	endsEmpty     bool  // Most of them have nothing in the last column.
}

const (
	headRows     = 200     // The header lies within so many rows.
	evidenceSize = 100_000 // Cells.
)

// rowsOf splits the start of a file, up to so many rows.
func rowsOf(start []byte, separator rune, most int) []row {
	var rows []row
	r := newCSV(bytes.NewReader(start), separator)
	for size := 0; len(rows) < most && (size < evidenceSize || len(rows) < headRows); {
		cells, err := r.Read()
		if err != nil {
			break
		}
		for i := range cells {
			cells[i] = trim(cells[i])
		}
		if line, _ := r.FieldPos(0); slices.ContainsFunc(cells, filled) {
			rows, size = append(rows, row{line, cells}), size+len(cells)
		}
	}
	return rows
}

// findLayout tries each separator, and keeps the one under which most rows fit the header.
func findLayout(start []byte, isHeader func([]string) bool) (layout, error) {
	if len(bytes.TrimSpace(start)) == 0 {
		return layout{}, errors.New("the file is empty, or has no line ends")
	}
	best, most := layout{}, -1
	for _, separator := range "\t;,| " {
		l, ok := layoutOf(rowsOf(start, separator, headRows), separator, isHeader)
		if !ok || separator == ' ' && (most >= 0 || isHeader != nil) {
			continue
		}
		score := 0
		for _, r := range l.data {
			if len(r.cells) == len(l.header.cells) {
				score += 2
			} else if len(r.cells) > 1 {
				score++
			}
		}
		if score > most {
			best, most = l, score
		}
	}
	if most < 0 {
		if isHeader == nil {
			return best, fmt.Errorf("%w above rows of numbers: a recording needs a header, a column of times, and a column for each sensor", ErrNoHeader)
		}
		return best, ErrNoHeader
	}
	best, _ = layoutOf(rowsOf(start, best.separator, evidenceSize), best.separator, isHeader)
	if byWidth := slices.SortedFunc(slices.Values(best.data), func(a, b row) int { return len(a.cells) - len(b.cells) }); len(byWidth) > 0 {
		best.usualWidth = len(byWidth[len(byWidth)/2].cells)
		isFilled := func(r row) bool { return cellAt(r.cells, len(best.header.cells)-1) != "" }
		best.endsEmpty = 2*len(slices.DeleteFunc(byWidth, isFilled)) > len(best.data)
	}
	return best, nil
}

var (
	unitPattern = regexp.MustCompile(`^([(\[].*[)\]]|[kMGmµu]?(W|Wh|V|A|Hz|N|N[-·]?m|Pa|bar|[vV][aA][rR]?|m|g|s)|°.?|[CFK%$€£-]|\pL{1,4}/\pL{1,3}\^?[23²³]?|` +
		`(?i:deg(rees?)? ?[cf]?|celsius|fahrenheit|kelvin|(milli|kilo|mega)?(volts?|amps?|amperes?|watts?|met(er|re)s?)(/s(ec(ond)?)?)?|percent|unitless|` +
		`rad|rpm|sec|seconds|min|max|std|tot|wvc|utc|units?|ts|rn|smp|avg|text|count|yyyy.*|hh:.*))$`)
	unitInHeading = regexp.MustCompile(`^(.*\S)\s*(?:[(（]([^()（）]*)[)）]|\[([^\[\]]*)\])$`)
)

func isValue(cell string) bool {
	_, fault := parseNumber(cell, '.')
	return fault == "" || cell[0] >= '0' && cell[0] <= '9' && strings.Contains(cell, ":") || isDate(cell)
}

func layoutOf(rows []row, separator rune, isHeader func([]string) bool) (layout, bool) {
	l := layout{separator: separator}
	var header, data int
	if isHeader != nil {
		header = slices.IndexFunc(rows, func(r row) bool { return isHeader(r.cells) })
		if data = header + 1; header >= 0 && data < len(rows) && rows[data].count(unitPattern.MatchString) == rows[data].count(filled) {
			data++
		}
	} else {
		header, data = findRecordingHeader(rows)
	}
	if header < 0 {
		return l, false
	}
	l.titles, l.header, l.lastHeadLine, l.data = rows[:header], rows[header], rows[data-1].line, rows[data:]
	if data > header+1 {
		l.units, l.below = rows[header+1], rows[header+1:data]
	}
	return l, true
}

// mayBeSplit reports whether a row that is longer than most has filled a last column which most leave empty, as a comma in a number does.
func (l *layout) mayBeSplit(cells []string) bool {
	return l.endsEmpty && len(cells) > l.usualWidth && filled(cells[len(l.header.cells)-1])
}

// findRecordingHeader finds the first row of values, and above it the last row
// that is wide enough to name them and is not a row of units.
func findRecordingHeader(rows []row) (header, data int) {
	header = -1
	for i, r := range rows[:min(len(rows), headRows)] {
		first := r.cells[slices.IndexFunc(r.cells, filled)]
		given := func(cell string) bool { return !missing[strings.ToLower(cell)] }
		values := isValue(first) && given(first) || r.mostly(isValue) && r.count(func(cell string) bool { return given(cell) && isValue(cell) }) > 0
		switch {
		case values && header >= 0 && len(r.cells) > 1 && !isComment(r.cells):
			return header, i
		case values || r.count(filled) < 2 && (len(r.cells) != 2 || r.cells[0] != ""):
		case header >= 0 && describes(r, rows[header]):
		case header < 0 || !r.mostly(unitPattern.MatchString) || len(r.cells) > len(rows[header].cells) || r.count(filled) > rows[header].count(filled)+1:
			header = i
		}
	}
	return -1, 0
}

// describes reports whether a row says more about the columns that a row above it names,
// such as their units in words. It is so if only the upper row could be a header.
func describes(r, header row) bool {
	if !timeHeading.MatchString(header.cells[0]) {
		return false
	}
	if r.cells[0] == "" {
		return true
	}
	if len(r.cells) != len(header.cells) || header.count(filled) < r.count(filled) || header.count(isValue) > 0 {
		return false
	}
	namesTime := timeHeading.MatchString(r.cells[0]) && !unitPattern.MatchString(r.cells[0])
	return !namesTime && !slices.ContainsFunc(r.cells[1:], func(cell string) bool { return strings.Contains(strings.ToLower(cell), "time") })
}

func (l *layout) columns() []Column {
	out := make([]Column, len(l.header.cells))
	for i, heading := range l.header.cells {
		if i == 0 {
			heading = strings.TrimLeft(heading, "# ")
		}
		heading = strings.Join(strings.Fields(heading), " ")
		c := Column{Heading: heading, Name: heading, Unit: strings.Trim(cellAt(l.units.cells, i), "()[] ")}
		if m := unitInHeading.FindStringSubmatch(heading); m != nil {
			// Brackets are part of the name if they hold a number, or the row of units says otherwise.
			if unit := strings.TrimSpace(m[2] + m[3]); strings.Trim(m[2]+m[3], "0123456789") != "" && slices.Contains([]string{"", "-", unit}, c.Unit) {
				c.Name, c.Unit = m[1], unit
			}
		}
		if c.Unit == "-" {
			c.Unit = ""
		}
		c.Text = l.holdsText(i, &c)
		out[i] = c
	}
	// Where brackets are all that tells two columns apart, they are part of the name.
	uses := map[string]int{}
	for _, c := range out {
		uses[c.Name]++
	}
	for i := range out {
		if uses[out[i].Name] > 1 {
			out[i].Name = out[i].Heading
		}
	}
	return out
}

func (l *layout) holdsText(column int, c *Column) (text bool) {
	for _, r := range l.data {
		if cell := cellAt(r.cells, column); !missing[strings.ToLower(cell)] && !isComment(r.cells) {
			if isValue(c.withoutUnit(cell)) {
				return false
			}
			text = true
		}
	}
	return text
}

// repeatsHead reports whether cells are the header or its units again, as in files joined end to end.
func (l *layout) repeatsHead(cells []string) bool {
	return l.header.is(cells) || slices.ContainsFunc(l.below, func(r row) bool { return r.is(cells) })
}

var pageNumber = regexp.MustCompile(`(?i)^[- ]*(page|seite|p[aá]gina|side|sida|strona|sivu)[ :.]*\d+( *(/|\pL{1,3}) *\d+)?[- ]*$`)

// isPageFurniture reports whether a row is a printed report's page number, or one of the file's titles again.
func (l *layout) isPageFurniture(cells []string) bool {
	first := slices.IndexFunc(cells, filled)
	if isAlone := !slices.ContainsFunc(cells[first+1:], filled); isAlone && pageNumber.MatchString(trim(cells[first])) {
		return true
	}
	return slices.ContainsFunc(l.titles, func(r row) bool { return r.is(cells) })
}

// decimalMarks judges each column by its own numbers, or else by the whole file's.
func (l *layout) decimalMarks(o Options) []byte {
	const point, comma = 1, 2
	seen, all := make([]int, len(l.header.cells)), 0
	for _, r := range l.data {
		for i, cell := range r.cells[:min(len(r.cells), len(seen))] {
			at := strings.LastIndexAny(cell, ".,")
			if at < 0 || strings.Count(cell, cell[at:at+1]) > 1 {
				continue
			}
			mark := point
			if cell[at] == ',' {
				mark = comma
			}
			if seen[i]&mark != 0 {
				continue
			}
			if _, fault := parseNumber(cell, 0); fault == "" {
				seen[i], all = seen[i]|mark, all|mark
			}
		}
	}
	marks := make([]byte, len(seen))
	for i := range marks {
		switch {
		case o.Decimal != "":
			marks[i] = map[string]byte{"point": '.', "comma": ','}[o.Decimal]
		case seen[i] == point, seen[i] == 0 && all == point:
			marks[i] = '.'
		case seen[i] == comma, seen[i] == 0 && all == comma:
			marks[i] = ','
		case all == 0 && (l.separator == ',' || l.separator == ' ' || l.separator != ';' && o.IsHeader != nil): // A sheet is typed, with no marks for thousands.
			marks[i] = pointOnly
		}
	}
	return marks
}
