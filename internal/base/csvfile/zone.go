package csvfile

import (
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// namesZone reports whether a valid time of day ends in Z, UTC, GMT or an offset.
func namesZone(clock string) bool { return strings.ContainsAny(clock, "zZtT+-") }

// place turns what a wall clock showed into an instant. In the hour that comes twice in
// autumn, that is the first one that keeps the rows in order.
func (c *Clock) place(wall sample.Time) (sample.Time, error) {
	cell := c.r.Text(c.Columns[0])
	if c.r.options.Zone == "" {
		if clocksWentBack(c.last, wall) {
			return 0, c.r.Errorf(c.Columns[0], "%.40q is not after the row before: if the clocks went back that night, give the file's time zone, such as --zone Europe/Berlin, and don't sort the rows", cell)
		}
		c.last = wall
		return wall, nil
	}
	offsetAt := func(t sample.Time) sample.Time {
		_, seconds := t.UTC().In(c.r.zone).Zone()
		return sample.Time(seconds) * sample.Second
	}
	var instants []sample.Time // Rising, since clocks go back to a smaller offset.
	for _, offset := range [...]sample.Time{offsetAt(wall - day), offsetAt(wall + day)} {
		if offsetAt(wall-offset) == offset {
			instants = append(instants, wall-offset)
		}
	}
	if instants == nil {
		return 0, c.r.Errorf(c.Columns[0], "%.40q is no time in %s, where the clocks went forward that night: is the file in UTC?", cell, c.r.zone)
	}
	first := slices.IndexFunc(instants, func(t sample.Time) bool { return t > c.last })
	c.last = instants[max(0, first)]
	return c.last, nil
}

// clocksWentBack reports whether a step from one row's time to the next looks like the
// end of summer time: back to the start of the same hour, on a weekend's night.
func clocksWentBack(last, next sample.Time) bool {
	at := next.UTC()
	weekend := at.Weekday() == time.Saturday || at.Weekday() == time.Sunday
	night := at.Hour() <= 4 || at.Hour() == 23
	back := last - next
	hourly := back == 0 && next%sample.Hour == 0
	return weekend && night && (hourly || back >= sample.Hour/2 && back <= sample.Hour)
}
