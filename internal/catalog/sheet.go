package catalog

import (
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/csvfile"
)

const (
	listSeparators = ";,"
	mostRows       = MaxFarms * MaxTurbines
)

// form describes one of the two sheets.
type form struct {
	name     string
	columns  []string // Each is the heading that export writes, then its synonyms, parted by |.
	required []string
}

var notLetters = regexp.MustCompile(`\(.*\)|\[.*\]|[^\pL]+`)

// column returns the column that a heading stands for, or "".
func (f *form) column(heading string) string {
	letters := func(s string) string { return notLetters.ReplaceAllString(strings.ToLower(s), "") }
	typed := letters(heading)
	for _, c := range f.columns {
		if spellings := strings.Split(c, "|"); slices.Contains(strings.Split(strings.ReplaceAll(c, " ", ""), "|"), typed) {
			return spellings[0]
		}
	}
	return ""
}

// sheet reads the rows of a form, and gathers their faults.
type sheet struct {
	*csvfile.Reader
	form   *form
	at     map[string]int
	faults *Faults
	rows   int
	// unread has the columns that are not the form's, and ignored those of them that some row has filled.
	unread  []int
	ignored map[int]bool
}

// open returns nil, having recorded why, if the file has no usable header.
func (im *importer) open(f *form, in io.Reader) *sheet {
	faults := &im.faults
	r, err := csvfile.Open(in, csvfile.Options{IsHeader: func(cells []string) bool {
		known := 0
		for _, cell := range cells[:min(len(cells), 100)] {
			if len(cell) <= MaxName && f.column(cell) != "" {
				known++
			}
		}
		return known >= 2
	}})
	if errors.Is(err, csvfile.ErrNoHeader) {
		faults.add("%s: %v: it needs a header row with %s", f.name, err, strings.Join(f.required, ", "))
		return nil
	} else if err != nil {
		faults.add("%s: %v", f.name, err)
		return nil
	}
	s, before := &sheet{Reader: r, form: f, at: map[string]int{}, ignored: map[int]bool{}, faults: faults}, len(*faults)
	for i, c := range r.Columns {
		name := f.column(c.Heading)
		if other, twice := s.at[name]; twice && name != "" {
			faults.add("%s: the columns %q and %q both give the %s: remove or rename one", f.name, r.Columns[other].Heading, c.Heading, name)
		}
		if s.at[name] = i; name == "" {
			s.unread = append(s.unread, i)
		}
	}
	for _, name := range f.required {
		if !s.has(name) {
			faults.add("%s: the header has no column %q", f.name, name)
		}
	}
	if s.has("hz") {
		if c := &r.Columns[s.at["hz"]]; c.Unit == "" {
			c.Unit = "Hz"
		} else if !strings.EqualFold(c.Unit, "Hz") {
			faults.add("%s: the column %q must be in Hz", f.name, c.Heading)
		}
	}
	if len(*faults) > before {
		return nil
	}
	im.sheets = append(im.sheets, s)
	return s
}

func (s *sheet) next() bool {
	more := s.Next()
	if s.rows++; s.rows > mostRows {
		s.faults.add("%s: the limit is %d rows", s.form.name, mostRows)
		return false
	} else if s.Err() != nil {
		s.faults.add("%s, %v", s.form.name, s.Err())
	} else if !more && s.rows == 1 {
		s.faults.add("%s: there are no rows under the header", s.form.name)
	}
	for _, i := range s.unread {
		s.ignored[i] = s.ignored[i] || more && s.Text(i) != ""
	}
	return more
}

// ignoredNote names the columns whose cells have had no effect, or is empty.
func (s *sheet) ignoredNote() string {
	var headings []string
	for _, i := range s.unread {
		if heading := s.Columns[i].Heading; s.ignored[i] && heading == "" {
			headings = append(headings, fmt.Sprintf("column %d", i+1))
		} else if s.ignored[i] {
			headings = append(headings, fmt.Sprintf("%.40q", heading))
		}
	}
	if headings == nil {
		return ""
	}
	return fmt.Sprintf("These columns of the %s were ignored: %s. If one says something that windsnap needs, such as a register's scale, give it windsnap's heading.", s.form.name, strings.Join(headings, ", "))
}

func (s *sheet) has(column string) bool {
	_, ok := s.at[column]
	return ok
}

func (s *sheet) fault(column, format string, args ...any) {
	at := -1
	if column != "" && s.has(column) {
		at = s.at[column]
	}
	s.faults.add("%s, %v", s.form.name, s.Errorf(at, format, args...))
}

func (s *sheet) text(column string) string {
	if !s.has(column) {
		return ""
	}
	text := strings.Join(strings.Fields(s.Text(s.at[column])), " ")
	if slices.Contains([]string{"-", "–", "—", "n/a", "na", "#n/a", "null", "none"}, strings.ToLower(text)) {
		return ""
	}
	return text
}

// splitAt parts a text at any of some separators, and leaves out empty items.
func splitAt(text, separators string) []string {
	var out []string
	for _, item := range strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(separators, r) }) {
		if item = strings.TrimSpace(item); item != "" {
			out = append(out, item)
		}
	}
	return out
}

// names reads a list of tags, of which there should be count, if that is not zero.
// Semicolons part them. A comma may too, or be part of an address such as DB10,REAL4.
func (s *sheet) names(column string, count float64) []string {
	text := s.text(column)
	byComma := splitAt(text, ",")
	switch {
	case strings.Contains(text, ";") || len(byComma) < 2 || count == 1:
		names := splitNames(text)
		if column == "tags" && count == 0 && mayCutANodeID(names) {
			s.fault(column, "%.40q could be one OPC UA node id or %d tags: if they are several, give the count", text, len(names))
		}
		return names
	case float64(len(byComma)) != count:
		s.fault(column, "%.40q could be one name or %d: part several with ';', and end a single one that holds a comma with ';'", text, len(byComma))
	}
	return byComma
}

// yes reads a cell that is ticked or not.
func (s *sheet) yes(column string) bool {
	text := Fold(s.text(column))
	return text == "x" || text == "y" || text != "n" && s.number(column, 0) != 0
}

// number returns a cell's number, or absent if it is empty or faulty.
func (s *sheet) number(column string, absent float64) float64 {
	if !s.has(column) {
		return absent
	}
	v, err := s.Number(s.at[column])
	if err != nil {
		s.faults.add("%s, %v", s.form.name, err)
		return absent
	} else if math.IsNaN(v) {
		if cell := s.Text(s.at[column]); s.text(column) != "" || cell != "" && column == "count" {
			s.fault(column, "%q is not a number", cell)
		}
		return absent
	}
	return v
}
