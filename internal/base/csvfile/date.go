package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const dayFirst, monthFirst = "day-first", "month-first"

// notADate ends the fault of a cell that has no reading, as against one that has two.
const notADate = " is not a date or a time"

var (
	// timeOfDay ends a cell: hours, minutes, seconds, their fraction, AM or PM, and a zone.
	timeOfDay = regexp.MustCompile(`(?i)^(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,:](\d+))?)?\s*([ap]\.?m\.?)?\s*(?:z|utc|gmt)?\s*(?:([-+])(\d\d?):?(\d\d)?)?$`)
	dateParts = regexp.MustCompile(`\d+|\pL+`)
	compact   = regexp.MustCompile(`^((?:19|20)\d\d)(\d\d)(\d\d)[T _]?(\d\d)(\d\d)(\d\d(?:\.\d+)?(?:Z|[-+]\d{4})?)$`)
	months    = strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")
	// asides are the words of a date that add nothing.
	asides = strings.Fields("t at of st nd rd th mon tue wed thu fri sat sun monday tuesday wednesday thursday friday saturday sunday")
)

// splitStamp parts a cell into its date and its time of day. Either may be empty.
func splitStamp(cell string) (date, clock string) {
	colon := strings.IndexByte(cell, ':')
	if colon < 0 {
		if m := compact.FindStringSubmatch(cell); m != nil {
			return strings.Join(m[1:4], "-"), strings.Join(m[4:], ":")
		}
		return cell, ""
	}
	at := max(colon-2, len(strings.TrimRight(cell[:colon], "0123456789")))
	return strings.TrimRight(cell[:at], " ,_T"), cell[at:]
}

func atoi(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

// parseClock returns the time since midnight UTC.
func parseClock(text string) (time.Duration, bool) {
	m := timeOfDay.FindStringSubmatch(text)
	if m == nil {
		return 0, false
	}
	hour, minute, second := atoi(m[1]), atoi(m[2]), atoi(m[3])
	if hour > 24 || minute > 59 || second > 60 || m[5] != "" && hour > 12 {
		return 0, false
	}
	if m[5] != "" {
		if hour %= 12; m[5][0]|0x20 == 'p' {
			hour += 12
		}
	}
	zone := atoi(m[7])*60 + atoi(m[8])
	if m[6] == "-" {
		zone = -zone
	}
	return time.Duration((hour*60+minute-zone)*60+second)*time.Second + time.Duration(atoi((m[4] + "000000000")[:9])), true
}

// readings returns what a date can mean, by the order of its day and month.
func readings(text string) map[string]time.Time {
	var parts []string
	month := 0
	for _, p := range dateParts.FindAllString(strings.ToLower(text), 8) {
		i := slices.IndexFunc(months, func(m string) bool { return strings.HasPrefix(p, m) })
		switch {
		case p[0] <= '9':
			parts = append(parts, p)
		case i >= 0 && month == 0:
			month = i + 1
		case !slices.Contains(asides, p):
			return nil
		}
	}
	out := map[string]time.Time{}
	add := func(year string, month, day int, orders ...string) {
		y := atoi(year)
		if len(year) == 2 {
			y = 1970 + (y+30)%100
		}
		if t := time.Date(y, time.Month(month), day, 0, 0, 0, 0, time.UTC); y >= 1900 && y < 2100 && t.Day() == day && int(t.Month()) == month {
			for _, order := range orders {
				out[order] = t
			}
		}
	}
	switch {
	case month > 0 && len(parts) == 2 && len(parts[0]) == 4:
		add(parts[0], month, atoi(parts[1]), dayFirst, monthFirst)
	case month > 0 && len(parts) == 2:
		add(parts[1], month, atoi(parts[0]), dayFirst, monthFirst)
	case month > 0 || len(parts) != 3:
	case len(parts[0]) == 4:
		add(parts[0], atoi(parts[1]), atoi(parts[2]), dayFirst, monthFirst)
	case strings.Contains(text, "."): // Nobody writes the month first with points.
		add(parts[2], atoi(parts[1]), atoi(parts[0]), dayFirst, monthFirst)
	default:
		add(parts[2], atoi(parts[1]), atoi(parts[0]), dayFirst)
		add(parts[2], atoi(parts[0]), atoi(parts[1]), monthFirst)
	}
	return out
}

func isDate(cell string) bool {
	date, _ := splitStamp(cell)
	return len(readings(date)) > 0
}

// parseDate reads a date in an order, which is "" if it is not known.
func parseDate(text, order string) (t time.Time, fault string) {
	all := readings(text)
	a, b := all[dayFirst], all[monthFirst]
	switch {
	case order != "" && !all[order].IsZero():
		return all[order], ""
	case order != "" && len(all) > 0:
		return t, fmt.Sprintf("%q is not a %s date, as the file's others are", text, order)
	case len(all) == 0:
		return t, fmt.Sprintf("%.40q", text) + notADate
	case len(all) == 2 && !a.Equal(b):
		return t, fmt.Sprintf("%s could be %s or %s: write dates as %s, or say whether they are %s or %s",
			text, a.Format("2 January"), b.Format("2 January"), a.Format(time.DateOnly), dayFirst, monthFirst)
	case a.IsZero():
		return b, ""
	}
	return a, ""
}
