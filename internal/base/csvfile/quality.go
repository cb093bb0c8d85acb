package csvfile

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

var (
	marks = regexp.MustCompile(`[^\pL\d]+`)
	// qualityName parts a heading with no marks into a sensor's name and a word for its quality.
	qualityName = regexp.MustCompile(`^(.*?)(opc|data)?(quality|qualität|qual|status)(code|flag)?$`)
	// remarks are what an export writes of a sample that its source called good.
	remarks = []string{"", "restated", "no value", "infinity", "minus infinity"}
)

// Qualities is a column that says which of another's samples are good.
type Qualities struct {
	Column       int
	mayBeState   bool // It is headed "status", and doesn't look like OPC Classic's, so only words for a bad sample count.
	zeroIsBad    bool // It has OPC Classic's numbers, and not OPC UA's.
	mayBeOwn     bool // It is headed "status" alone, so its numbers may be the turbine's own.
	beginsAtZero bool // Its first cells are all 0.
}

// Qualities returns them by the column that they are about: the one that their heading names, or else the one before.
// Columns may be given other names besides their headings.
func (r *Reader) Qualities(otherNames map[string]int) map[int][]Qualities {
	bare := func(heading string) string { return marks.ReplaceAllString(strings.ToLower(heading), "") }
	named, hasClassic := map[string]int{}, false
	for name, i := range otherNames {
		named[bare(name)] = i
	}
	for i, c := range r.Columns {
		named[bare(c.Name)], named[bare(c.Heading)] = i, i
		hasClassic = hasClassic || qualityName.MatchString(bare(c.Heading)) && areClassic(r.FirstCells(i))
	}
	found := map[int][]Qualities{}
	for i, c := range r.Columns {
		m := qualityName.FindStringSubmatch(bare(c.Heading))
		if m == nil {
			continue
		}
		named[""] = i - 1
		if about, ok := named[m[1]]; ok {
			cells, isStatus := r.FirstCells(i), m[3] == "status"
			q := Qualities{Column: i, beginsAtZero: cells != nil && !slices.ContainsFunc(cells, func(cell string) bool { return codeOf(cell) != 0 })}
			q.zeroIsBad = q.beginsAtZero && hasClassic || areClassic(cells) || !isStatus && slices.ContainsFunc(cells, isClassicGood)
			q.mayBeState, q.mayBeOwn = isStatus && !q.zeroIsBad, isStatus && m[1]+m[2] == ""
			found[about] = append(found[about], q)
		}
	}
	return found
}

// classicGood is OPC Classic's number for a sample that is plainly good.
const classicGood = 192

// codeOf returns a cell's number, or NaN.
func codeOf(cell string) float64 {
	if code, err := strconv.ParseFloat(cell, 64); err == nil {
		return code
	}
	return math.NaN()
}

func isClassicGood(cell string) bool { return codeOf(cell) >= classicGood && codeOf(cell) <= 255 }

// areClassic tells OPC Classic's numbers from a maker's states: some are plainly good, and all fit a byte.
func areClassic(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return codeOf(cell) == classicGood }) &&
		!slices.ContainsFunc(cells, func(cell string) bool { return !(codeOf(cell) >= 0 && codeOf(cell) <= 255) })
}

// isGood reads one cell. An export's may list several words, of which the worst is first.
func (q Qualities) isGood(cell string) (bool, error) {
	cell, _, _ = strings.Cut(cell, " / ")
	code, err := strconv.ParseFloat(cell, 64)
	isSmallNumber := err == nil && code >= 0 && code < 1<<30
	switch {
	case q.beginsAtZero && !q.zeroIsBad && code == classicGood:
		return false, errors.New("192 shows that the zeros above it may mean bad, as in OPC Classic: write good and bad in their place, or give the column another heading")
	case slices.Contains(remarks, cell) || q.mayBeState && isSmallNumber:
		return true, nil
	case isSmallNumber && code == 0:
		return !q.zeroIsBad, nil
	}
	status, err := sample.ParseStatus([]byte(cell))
	switch _, notBool := strconv.ParseBool(cell); {
	case q.mayBeState && (err != nil || notBool == nil):
		return true, nil
	case err != nil || isSmallNumber && !q.zeroIsBad:
		return false, fmt.Errorf("%.40q could be good or bad: write good, uncertain, bad or an OPC status, or give the column another heading", cell)
	}
	return status.Quality == 0, nil
}

// IsGood reports whether all of some columns call the current row's sample good.
func (r *Reader) IsGood(columns []Qualities) (bool, error) {
	for _, q := range columns {
		if isGood, err := q.isGood(r.Text(q.Column)); err != nil {
			return false, r.Errorf(q.Column, "%s", err)
		} else if cell := r.Text(q.Column); !isGood && q.mayBeOwn && strings.ContainsAny(cell[:1], "+-0123456789") {
			return false, r.Errorf(q.Column, `%.40q could be a turbine's own status, or say that the sample before it is bad: head the column "quality" if it does, or else give it another heading`, cell)
		} else if !isGood {
			if r.marked == nil {
				r.marked = map[int]int{}
			}
			r.marked[q.Column]++
			return false, nil
		}
	}
	return true, nil
}

// QualityNotes says how many samples each column of qualities has made IsGood turn down.
func (r *Reader) QualityNotes() (notes []string) {
	for _, column := range slices.Sorted(maps.Keys(r.marked)) {
		notes = append(notes, fmt.Sprintf("Column %d, %q, was read as a quality. Values that are left out for a bad or uncertain quality there: %d.", column+1, r.Columns[column].Heading, r.marked[column]))
	}
	return notes
}
