package csvfile

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const day = 24 * sample.Hour

// Clock reads the time of each row of a recording.
type Clock struct {
	// Columns is the column of times, or a column of dates or days and one of times of day.
	Columns []int
	// Absolute says that times count from the Unix epoch, in the zone of the options
	// unless they name one. Otherwise they count from the recording's own zero, or its first midnight.
	Absolute bool

	r         *Reader
	unit      sample.Time // Of times that are plain numbers; 0 if they are not.
	epoch     sample.Time
	order     string
	zone      *time.Location // Of dates that name none. Nil if nothing says.
	seasonal  *time.Location // An offset that the file names, which may be only one season's.
	vagueZone string         // What the heading calls it, if that doesn't settle it.
	doubt     string         // Why the times can't be read, if the heading or the first rows leave that open.

	isPacked   bool         // Dates have no marks.
	countsDays bool         // The first of Columns has numbers of days.
	calendar   []steadyCell // Years and months beside times of day.

	date           string // The last date read, and its midnight.
	midnight, last sample.Time
}

var (
	timeHeading    = regexp.MustCompile(`(?i)^(t|ts|utc|zeit\w*|datum|seconds?|secs?|elapsed.*|date|(.*[ _])?(date[ _/]?)?time([ _]?stamp)?([ _](utc|s|sec|ms|us|ns|min|h))?)$`)
	numberHeading  = regexp.MustCompile(`(?i)^(#|n|no|nr|id|index|number|(sample|row|record|scan)([ _]?(#|no|nr|id|number))?)\.?$`)
	dateHeading    = regexp.MustCompile(`date|datum|^days?$`)
	secondsHeading = regexp.MustCompile(`sec|elapsed`)
	namesClock     = regexp.MustCompile(`(?i)^(|local|utc|gmt|unix|epoch)$`) // In place of a unit.
)

// Clock finds the times: in the column that is named as such, or else the first.
func (r *Reader) Clock() *Clock {
	packed := make([]bool, len(r.Columns))
	for i := range packed {
		packed[i] = r.isPacked(i)
	}
	first := func(column int) string {
		for _, row := range r.layout.data {
			if cell := cellAt(row.cells, column); cell != "" && !isComment(row.cells) {
				if packed[column] {
					return unpack(cell)
				}
				return cell
			}
		}
		return ""
	}
	column, best := 0, 0
	for i, c := range r.Columns {
		score := 0
		switch cell := first(i); {
		case cell == "":
		case isDate(cell):
			score = 5
		case namesTime(c.Name) && (strings.HasPrefix(strings.ToLower(c.Name), "time") || i < 2):
			score = 4
		case strings.Contains(cell, ":") && isValue(cell):
			score = 3
		case c.Name != "" || i == 0 && isValue(cell):
			score = 1
		}
		if score > best {
			column, best = i, score
		}
	}
	c := &Clock{r: r, Columns: []int{column}, order: r.options.Dates, Absolute: isDate(first(column)), isPacked: packed[column]}
	if best == 1 && numberHeading.MatchString(r.Columns[column].Name) {
		if i := slices.IndexFunc(r.Columns, func(other Column) bool { return namesTime(other.Name) }); i >= 0 {
			c.doubts(`the times could be this or %.40q: head their column "time", with its unit, as in "time (ms)"`, r.Columns[i].Heading)
		}
	}
	if _, clock := splitStamp(first(column)); c.Absolute && clock == "" {
		for i := range r.Columns {
			if _, ok := parseClock(first(i)); ok && len(c.Columns) == 1 {
				c.Columns = append(c.Columns, i)
			}
		}
	}
	for _, row := range r.layout.data {
		if date, _ := splitStamp(cellAt(row.cells, column)); c.Absolute && c.order == "" && date != c.date {
			if c.date = date; len(readings(date)) == 1 {
				c.order = slices.Collect(maps.Keys(readings(date)))[0]
			}
		}
	}
	c.date = ""
	if v, fault := parseNumber(first(column), pointOnlyOr(r.marks[column])); fault == "" && !c.Absolute {
		c.judgeNumbers(first(column), v)
	}
	switch {
	case c.Absolute && (c.unit == 0 || c.epoch != 0):
		c.findZone()
	case c.unit == 0:
		c.findDays()
	}
	return c
}

// doubts refuses the times. The first reason stands.
func (c *Clock) doubts(format string, args ...any) {
	c.doubt = cmp.Or(c.doubt, fmt.Sprintf(format, args...))
}

func pointOnlyOr(mark byte) byte {
	if mark == ',' {
		return mark
	}
	return '.'
}

// judgeNumbers finds the unit and the zero of times that are plain numbers, from the first.
func (c *Clock) judgeNumbers(cell string, first float64) {
	const unixSince = 1e9 // September 2001, in seconds.
	column := c.r.Columns[c.Columns[0]]
	name := strings.ToLower(column.Name)
	c.unit = timeUnitOf(column)
	for _, unit := range []sample.Time{sample.Second, sample.Millisecond, 1e3, 1} {
		if s := first * unit.Seconds(); s >= unixSince && s < 4*unixSince && (c.unit == 0 || c.unit == unit) {
			c.unit, c.Absolute = unit, true
		}
	}
	if (c.unit == 0 || c.unit == day) && first > 30000 && first < 70000 {
		if c.unit == day || dateHeading.MatchString(name) || onlyDays(c.firstStep()) {
			c.unit, c.Absolute, c.epoch = day, true, -25569*day // A spreadsheet's days since 1899-12-30.
		} else if !secondsHeading.MatchString(name) && (c.allWhole() || usualInDays(c.firstStep())) {
			c.doubts(`%.40q could be seconds or a spreadsheet's date: head the column "time (s)" or "date"`, cell)
		}
	}
	if c.unit == 0 {
		switch c.unit = sample.Second; {
		case !namesClock.MatchString(writtenUnit(column)):
			c.doubts(`%.40q is not a known unit of time: write s, ms, min or h, as in "time (s)"`, writtenUnit(column))
		case namesDate.MatchString(name) && first >= 1000:
			c.doubts(`%.40q could be seconds or a date: head the column "time (s)", or write dates as 2024-07-01`, cell)
		case c.r.isPackedClock(c.Columns[0]):
			c.doubts(`%.40q could be seconds or a time of day: head the column "time (s)", or write times as 13:05`, cell)
		}
	}
	if other := otherUnit(column, c.unit); other != "" && !c.Absolute {
		c.doubts(`%.40q may or may not be the unit of these times: put the unit in brackets, as in "time (s)" or "time (ms)"`, other)
	}
}

// allWhole reports whether the first rows' times are whole numbers.
func (c *Clock) allWhole() bool {
	column := c.Columns[0]
	for _, row := range c.r.layout.data {
		if v, _ := parseNumber(cellAt(row.cells, column), pointOnlyOr(c.r.marks[column])); v > math.Floor(v) {
			return false
		}
	}
	return true
}

// firstStep is how far the first time that differs lies from the first row's, or zero.
func (c *Clock) firstStep() float64 {
	column := c.Columns[0]
	cells := slices.Compact(c.r.FirstCells(column))
	if len(cells) < 2 {
		return 0
	}
	first, _ := parseNumber(cells[0], pointOnlyOr(c.r.marks[column]))
	second, _ := parseNumber(cells[1], pointOnlyOr(c.r.marks[column]))
	return math.Abs(second - first)
}

// onlyDays tells a spreadsheet's dates from seconds since midnight, which are of
// the same size: it is so if the step is round only as a part of a day.
func onlyDays(step float64) bool {
	round := func(v, slack float64) bool { return math.Abs(v-math.Round(v)) < slack }
	return step > 0 && (step < 1e-4 || step < 0.05 && !round(step*1e4, 0.01) && !round(1/step, 0.01) || round(step*144, 1e-3) && step < 0.01)
}

// usualInDays reports whether a step, taken as days, is an interval at which people log.
// Half an hour is also the step of 48 Hz in seconds. A spreadsheet may keep only four decimals.
func usualInDays(step float64) bool {
	return slices.ContainsFunc([]float64{1. / 6, 1. / 4, 1. / 3, 1. / 2, 1, 2, 3, 5, 10, 15, 20, 30, 60, 120, 180, 240, 360, 720}, func(minutes float64) bool {
		days := minutes / (24 * 60)
		return math.Abs(step-days) < min(1e-4, days/100)
	})
}

// Time returns the time of the reader's current row.
func (c *Clock) Time() (sample.Time, error) {
	column := c.Columns[0]
	cell := c.r.Text(column)
	if cell == "" {
		return 0, c.r.Oddf(column, "the row has no time")
	}
	if c.doubt != "" {
		return 0, c.r.Errorf(column, "%s", c.doubt)
	}
	if c.unit != 0 {
		t, err := c.number(column, cell)
		if err != nil || c.epoch == 0 {
			return t, err
		}
		return c.place(t)
	}
	if c.isPacked {
		cell = unpack(cell)
	}
	date, clock := splitStamp(cell)
	if c.countsDays {
		date = ""
	}
	if len(c.Columns) > 1 {
		clock = c.r.Text(c.Columns[1])
	}
	sinceMidnight, ok := parseClock(clock)
	if !ok && date == "" && strings.Count(clock, ":") == 1 && strings.ContainsAny(clock, ".,") {
		return 0, c.r.Errorf(column, "%.40q has lost its hours: format the column as a full date and time, and save it again", cell)
	}
	if !ok && (clock != "" || len(c.Columns) > 1) || (date == "") == c.Absolute {
		return 0, c.r.Oddf(column, "%.40q is not a time like the first row's", strings.TrimSpace(date+" "+clock))
	}
	if date != c.date {
		t, fault := parseDate(date, c.order)
		if fault == "" && c.r.options.Dates == "" {
			fault = doubtYear(date, t, c.date, c.midnight)
		}
		if fault != "" {
			return 0, c.r.fault(strings.HasSuffix(fault, notADate), column, "%s", fault)
		}
		c.date, c.midnight = strings.Clone(date), sample.At(t)
	}
	if !c.Absolute {
		var err error
		if c.midnight, err = c.dayStart(sample.Time(sinceMidnight)); err != nil {
			return 0, err
		}
	}
	t := c.midnight + sample.Time(sinceMidnight)
	if !c.Absolute || namesZone(clock) {
		c.last = t
		return t, nil
	}
	return c.place(t)
}

func (c *Clock) number(column int, cell string) (sample.Time, error) {
	v, err := c.r.Number(column)
	if err != nil {
		return 0, err
	}
	if !(math.Abs(v*float64(c.unit)) < float64(sample.Forever)) {
		return 0, c.r.Oddf(column, "%.40q is not a time", cell)
	}
	if c.unit == 1 { // Nanoseconds since the epoch have more digits than a float64.
		if n, err := strconv.ParseInt(cell, 10, 64); err == nil {
			return sample.Time(n), nil
		}
	}
	whole, fraction := math.Modf(v)
	grain := time.Nanosecond // What a float64 of this size still holds exactly.
	if c.epoch != 0 {
		grain = time.Millisecond
	} else if c.Absolute {
		grain = time.Microsecond
	}
	return c.epoch + sample.Time(whole)*c.unit + sample.Time(time.Duration(math.Round(fraction*float64(c.unit))).Round(grain)), nil
}

// Has reports whether a column holds the times.
func (c *Clock) Has(column int) bool { return slices.Contains(c.Columns, column) }
