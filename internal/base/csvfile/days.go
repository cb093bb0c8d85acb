package csvfile

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// mostDays takes in a spreadsheet's numbers of days, and no date of six digits.
const mostDays = 70000

var (
	dayName      = regexp.MustCompile(`^((julian |j)?days?( (of (the )?(year|month)|no|nr|number|index|id))?|doy|tag|date|datum)$`)
	calendarName = regexp.MustCompile(`^(year|yr|yyyy|jahr|month|monat|week)$`)
)

// findDays notes the columns that say which day a time of day is of.
func (c *Clock) findDays() {
	for i, column := range c.r.Columns {
		name := strings.Join(wordsOf(column.Name), " ")
		if dayName.MatchString(name) && len(c.Columns) == 1 && !c.Has(i) {
			c.Columns, c.countsDays = slices.Insert(c.Columns, 0, i), true
		} else if cells := c.r.FirstCells(i); calendarName.MatchString(name) && len(cells) > 0 {
			c.calendar = append(c.calendar, steadyCell{i, cells[0]})
		}
	}
}

// steadyCell is what a column must have in every row.
type steadyCell struct {
	column int
	text   string
}

// dayStart returns the midnight before the current row's time of day, in a file with no dates.
func (c *Clock) dayStart(sinceMidnight sample.Time) (sample.Time, error) {
	for _, cell := range c.calendar {
		if c.r.Text(cell.column) != cell.text {
			return 0, c.r.Errorf(cell.column, "the date is spread over several columns: write it in one, as 2024-07-01")
		}
	}
	if !c.countsDays {
		if c.midnight+sinceMidnight < c.last-day/2 {
			return c.midnight + day, nil
		}
		return c.midnight, nil
	}
	cell := c.r.Text(c.Columns[0])
	n, err := strconv.Atoi(cell)
	if err != nil || n < 0 || n > mostDays {
		return 0, c.r.Errorf(c.Columns[0], "%.40q is neither a date nor the number of a day: write dates as 2024-07-01", cell)
	}
	return sample.Time(n) * day, nil
}
