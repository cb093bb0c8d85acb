package csvfile

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// pointOnly is the mark of a file that shows neither decimal mark for sure, and whose
// separator suggests a point: 1.234 is a decimal there, and 1,234 is in doubt.
const pointOnly = 'p'

// notANumber ends the fault of a cell that has no reading, as against one that has two.
const notANumber = " is not a number"

var (
	missing = map[string]bool{"": true, "nan": true, "-nan": true, "na": true, "n/a": true, "n.a.": true, "null": true, "none": true,
		"-": true, "--": true, "–": true, "—": true, "#n/a": true, "#nv": true, "#div/0!": true, "#value!": true, "#num!": true, `\n`: true}
	switches = map[string]float64{"true": 1, "on": 1, "yes": 1, "false": 0, "off": 0, "no": 0}
	// wrapped is a number as NumPy prints it, or as Excel is told to keep it as text.
	wrapped     = regexp.MustCompile(`^(?:(?:np|numpy)\.\w+\((.*)\)|="(.*)"|'(.*))$`)
	accountants = regexp.MustCompile(`^(?:\((\d.*)\)|(\d.*)-)$`) // (5) and 5- are -5.
	spaced      = regexp.MustCompile(`^[-+]?\d{1,3}([ '’\x{a0}\x{202f}\x{2009}]\d{3})+([.,]\d*)?$`)
	spacings    = strings.NewReplacer(" ", "", "'", "", "’", "", "\u00a0", "", "\u202f", "", "\u2009", "")
	twoWays     = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)
	plainForm   = regexp.MustCompile(`^[-+]?(\d+[.,]?\d*|[.,]\d+)([eE][-+]?\d+)?$|^(?i:[-+]?inf(inity)?)$`)
	grouped     = map[string]*regexp.Regexp{
		",": regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(,\d{2,3})*,\d{3}(\.\d*)?$`),
		".": regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(\.\d{3})+(,\d*)?$`),
	}
)

// Number returns a cell of the current row as a number. An empty cell, or one such
// as "n/a", is NaN. True and false are 1 and 0.
func (r *Reader) Number(column int) (float64, error) {
	v, fault := r.Parse(column, r.Text(column))
	if fault != "" {
		return 0, r.fault(strings.HasSuffix(fault, notANumber), column, "%s", fault)
	}
	return v, nil
}

// Parse is Number for a cell that Text gave earlier. It returns the reason if the cell
// is not a number. It is safe for concurrent use, also while Next runs.
func (r *Reader) Parse(column int, cell string) (v float64, fault string) {
	return parseNumber(r.Columns[column].withoutUnit(cell), r.marks[column])
}

func (c *Column) withoutUnit(cell string) string {
	if c.Unit != "" && len(cell) > len(c.Unit) {
		return trim(strings.TrimSuffix(cell, c.Unit))
	}
	return cell
}

// parseNumber reads a number, or says why not. mark settles 1,234 and 1.234.
func parseNumber(cell string, mark byte) (v float64, fault string) {
	if v, ok := parseQuickly(cell, mark); ok {
		return v, ""
	}
	if m := wrapped.FindStringSubmatch(cell); m != nil {
		cell = m[1] + m[2] + m[3]
	}
	lower := strings.ToLower(cell)
	if v, ok := switches[lower]; ok {
		return v, ""
	} else if missing[lower] {
		return math.NaN(), ""
	}
	s := strings.Replace(cell, "−", "-", 1)
	if m := accountants.FindStringSubmatch(s); m != nil {
		s = "-" + m[1] + m[2]
	}
	switch {
	case spaced.MatchString(s):
		s = spacings.Replace(s)
	case twoWays.MatchString(s):
		own := s[len(s)-4]
		whole := strings.Replace(s, string(own), "", 1)
		if mark == 0 || mark == pointOnly && own == ',' {
			return 0, fmt.Sprintf("%s could be %s or %s: save the file without thousands separators, or say which the decimal mark is",
				cell, whole, strings.Replace(s, ",", ".", 1))
		} else if mark != pointOnly && mark != own {
			s = whole
		}
	case grouped[","].MatchString(s):
		s = strings.ReplaceAll(s, ",", "")
	case grouped["."].MatchString(s):
		s = strings.ReplaceAll(s, ".", "")
	}
	v, err := strconv.ParseFloat(strings.Replace(s, ",", ".", 1), 64)
	if err != nil || !plainForm.MatchString(s) {
		return 0, fmt.Sprintf("%.40q", cell) + notANumber
	}
	return v, ""
}

// parseQuickly reads the usual kind of number, which has only the column's own mark.
func parseQuickly(cell string, mark byte) (float64, bool) {
	if mark == pointOnly {
		mark = '.'
	}
	if v, ok := parseShort(cell, mark); ok {
		return v, true
	}
	for i := range len(cell) {
		if c := cell[i]; c-'0' > 9 && c != '-' && c != '+' && c|0x20 != 'e' && (c != mark || mark == 0) {
			return 0, false
		}
	}
	if cell == "" {
		return math.NaN(), true
	} else if mark == ',' {
		cell = strings.Replace(cell, ",", ".", 1)
	}
	v, err := strconv.ParseFloat(cell, 64)
	return v, err == nil
}

// parseShort reads up to 15 digits with no exponent. Those digits and their power of
// ten are both exact in a float64, so one division gives the correctly rounded value.
func parseShort(cell string, mark byte) (float64, bool) {
	digits := strings.TrimPrefix(cell, "-")
	if len(digits) == 0 || len(digits) > 15 || len(digits) == 1 && digits[0] == mark {
		return 0, false
	}
	whole, decimals := uint64(0), -1
	for i := range len(digits) {
		if d := digits[i] - '0'; d <= 9 {
			whole = whole*10 + uint64(d)
		} else if digits[i] == mark && mark != 0 && decimals < 0 {
			decimals = len(digits) - 1 - i
		} else {
			return 0, false
		}
	}
	v := float64(whole) / math.Pow10(max(0, decimals))
	if len(digits) < len(cell) {
		v = -v
	}
	return v, true
}
