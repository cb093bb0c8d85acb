package csvfile

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// namesZone reports whether a valid time of day ends in Z, UTC, GMT or an offset.
func namesZone(clock string) bool { return strings.ContainsAny(clock, "zZtT+-") }

var (
	offsetInHeading = regexp.MustCompile(`(?i)(?:^|[^a-z]|time|stamp)(?:utc|gmt)(?: ?([-+−]) ?(\d\d?)(?::?(\d\d))?)?(?:$|[^a-z0-9.]|h\b)`)
	placeInHeading  = regexp.MustCompile(`[A-Z][A-Za-z]+(/[A-Z][A-Za-z_-]*[A-Za-z]([-+]?\d+)?)+`)
	// A short name may be that of several zones, and loggers write it both with and without summer time.
	vagueInHeading = regexp.MustCompile(`(?:^|[^A-Z])([CEW]ES?T|MES?Z|[BIJK]ST|(?:[ECMP]|A[ECW]|NZ)[SD]T|(?:Standard|Daylight|Summer) Time|(?:UTC|GMT) ?[-+][\d.]+|[-+]\d\d:?\d\d)(?:$|[^A-Za-z])`)
	zoneInTitle    = regexp.MustCompile(`(?i)(?:^|\PL)(?:time[ _-]?zone|zeitzone|tz|utc[ _]offset|time(?:stamp)?s (?:are(?: in)?|in))[ :=]+(.*\S)`)
	// speaksOfZone finds a heading's words for some clock other than UTC.
	speaksOfZone = regexp.MustCompile(`(?i:local|lokal|ortszeit|zone|\b(?:africa|america|asia|atlantic|australia|etc|europe|indian|pacific)/)|[(\[][A-Z][\w. ]+ Time[)\]]|[(\[][-+−]\d|` +
		`[(\[]([A-Z]{1,3}T|MSK)[)\]]|(?i:[_ (\[](?:[cew]es?t|mes?z|bst|[ecmp][sd]t)[)\]]? )`)
	// oddOffset is an offset that offsetInHeading would read only in part, or one of two.
	oddOffset = regexp.MustCompile(`(?i)(?:utc|gmt)(?:[ _(]*(?:[–—]|plus|minus)[ _]*|[ _]*[(_;] ?[-+−]| +| ?[-+−][\d:]+[ /(;]+(?:utc|gmt)? ?[-+−])0*[1-9]`)
	// hintInTitle finds another clock in a line that may or may not be about the file's times.
	hintInTitle = regexp.MustCompile(`(?i:(?:utc|gmt)[ :]*[-+−–] ?0*[1-9][\d:.]*|local time|ortszeit)|\b(?:[CE]ES?T|MES?Z|BST|[ECMP][SD]T)\b`)
	zoneColumn  = regexp.MustCompile(`(?i)^(time[ _-]?zone|zeitzone|tz|(utc|tz|time[ _-]?zone)[ _]?offset)$`)
	plainUTC    = regexp.MustCompile(`(?i)^(z|(etc/)?utc|gmt)?[-+0:]*$`)
	// Beside other words, as in "CET (UTC+01:00)" or "(UTC) Dublin", an offset may be only that of winter.
	onlyOffset  = regexp.MustCompile(`(?i)^(utc|gmt|[-+−\d:() ])+$`)
	besidePlace = regexp.MustCompile(`^([A-Z]{3,4}\b|\PL)*$`)
	allYear     = regexp.MustCompile(`(?i)universal|fixed|(no|without) (daylight|dst|summer)`)
	// A heading always has other words, so there it takes a zone's short name, or a place's after the offset.
	offsetAndPlace = regexp.MustCompile(`\((UTC|GMT)[-+\d:]*\) ([A-Z][a-z]+)`)
)

// titleZone returns what the lines above the header, such as "# Time zone: UTC", say.
func (l *layout) titleZone() string {
	var said []string
	for _, title := range l.titles {
		if m := zoneInTitle.FindStringSubmatch(strings.Join(title.cells, " ")); m != nil {
			said = append(said, m[1])
		}
	}
	return strings.Join(slices.Compact(said), "; ")
}

// zoneHint returns what any other line above the header, or a column of zones, has of some clock other than UTC.
func (r *Reader) zoneHint() string {
	for _, title := range r.layout.titles {
		text := strings.Join(title.cells, " ")
		if place := placeIn(text); place != nil && !plainUTC.MatchString(place.String()) {
			return place.String()
		} else if hint := hintInTitle.FindString(text); hint != "" {
			return hint
		}
	}
	for i, column := range r.Columns {
		if !zoneColumn.MatchString(column.Name) {
			continue
		}
		for _, cell := range r.FirstCells(i) {
			if !plainUTC.MatchString(cell) {
				return cell
			}
		}
	}
	return ""
}

// placeIn returns the first zone that a text names as the IANA database does, or nil.
func placeIn(text string) *time.Location {
	for _, place := range placeInHeading.FindAllString(text, -1) {
		if zone, err := time.LoadLocation(place); err == nil {
			return zone
		}
	}
	return nil
}

// settles reports whether a title is understood in full: it is a place, perhaps with short names and offsets, or else one offset.
func settles(title string) bool {
	if place := placeIn(title); place != nil {
		return besidePlace.MatchString(strings.Replace(title, place.String(), "", 1))
	}
	return onlyOffset.MatchString(title) || allYear.MatchString(title)
}

// zoneIn returns the zone that a text settles, or nil.
func zoneIn(text string) *time.Location {
	if zone := placeIn(text); zone != nil {
		return zone
	}
	m := offsetInHeading.FindStringSubmatch(text)
	if m == nil || oddOffset.MatchString(text) || m[1] == "" && vagueInHeading.MatchString(text) {
		return nil
	}
	seconds := 60 * (60*atoi(m[2]) + atoi(m[3]))
	if m[1] != "+" {
		seconds = -seconds
	}
	return time.FixedZone("", seconds)
}

// namesRegion reports whether a heading has a region beside its offset.
func namesRegion(heading string) bool {
	m := offsetAndPlace.FindStringSubmatch(heading)
	isPlace := m != nil && !strings.HasPrefix(m[2], "Time") && !strings.HasPrefix(m[2], "Date")
	return isPlace || qualifiesOffset(heading) || vagueInHeading.MatchString(offsetInHeading.ReplaceAllString(heading, " "))
}

// findZone takes the zone of dates that name none from their heading, or else from a line above it, or else from the options.
func (c *Clock) findZone() {
	var heading string
	var isStrange bool
	for _, i := range c.Columns {
		column := c.r.Columns[i]
		if heading += column.Heading + " "; !strings.Contains(column.Heading, column.Unit) {
			heading += column.Unit + " "
		}
		isStrange = isStrange || mayNameZone(column)
	}
	text, isSettled := heading, placeIn(heading) != nil || !namesRegion(heading) || allYear.MatchString(heading)
	if title := c.r.layout.titleZone(); zoneIn(heading) == nil && title != "" {
		text, isSettled = title, settles(title)
	} else if zoneIn(heading) == nil && !isStrange && !vagueInHeading.MatchString(heading) && !speaksOfZone.MatchString(heading) && !oddOffset.MatchString(heading) {
		text = ""
	}
	switch zone := zoneIn(text); {
	case zone != nil && isSettled:
		c.zone = zone
	case c.r.options.Zone != "":
		if c.zone = c.r.zone; zone != nil && zone.String() == "" {
			c.seasonal = zone
		}
	case text != "": // What speaks of a zone, and is not understood, never passes for UTC.
		c.vagueZone = strings.TrimSpace(text)
		if m := vagueInHeading.FindStringSubmatch(text); m != nil {
			c.vagueZone = m[1]
		}
	default:
		c.vagueZone = c.r.zoneHint()
	}
}

// checkSeason refuses a zone from the options that has the file's offset in neither half of a year.
func (c *Clock) checkSeason(year int) error {
	for _, month := range [...]time.Month{time.January, time.July} {
		if c.seasonal == nil || time.Date(year, month, 1, 0, 0, 0, 0, c.zone).Equal(time.Date(year, month, 1, 0, 0, 0, 0, c.seasonal)) {
			return nil
		}
	}
	return c.r.Errorf(c.Columns[0], "the file's heading or title names UTC%s, which is never the time in %s: leave out --zone, or correct the file", time.Time{}.In(c.seasonal).Format("-07:00"), c.zone)
}

// place turns what a wall clock showed into an instant. In the hour that comes twice in
// autumn, that is the first one that keeps the rows in order.
func (c *Clock) place(wall sample.Time) (sample.Time, error) {
	cell := c.r.Text(c.Columns[0])
	if c.vagueZone != "" {
		return 0, c.r.Errorf(c.Columns[0], "the file's %.60q doesn't say which clock these times follow: give the file's time zone, such as --zone Europe/Berlin, or write UTC+1 there", c.vagueZone)
	}
	if c.zone == nil {
		if !c.r.options.AnyOrder && clocksWentBack(c.last, wall) {
			return 0, c.r.Errorf(c.Columns[0], "%.40q is not after the row before: if the clocks went back that night, give the file's time zone, such as --zone Europe/Berlin, and don't sort the rows", cell)
		}
		c.last = wall
		return wall, nil
	}
	if err := c.checkSeason(wall.UTC().Year()); err != nil {
		return 0, err
	}
	offsetAt := func(t sample.Time) sample.Time {
		_, seconds := t.UTC().In(c.zone).Zone()
		return sample.Time(seconds) * sample.Second
	}
	var instants []sample.Time // Rising, since clocks go back to a smaller offset.
	for _, offset := range [...]sample.Time{offsetAt(wall - day), offsetAt(wall + day)} {
		if offsetAt(wall-offset) == offset {
			instants = append(instants, wall-offset)
		}
	}
	if instants == nil {
		// A logger may stamp the very moment of the change by the old clock. A file in UTC goes on through the missing hour.
		old := offsetAt(wall - day)
		return 0, c.r.fault(offsetAt(wall-old-1) == old, c.Columns[0], "%.40q is no time in %s, where the clocks went forward that night: is the file in UTC?", cell, c.zone)
	}
	first := slices.IndexFunc(instants, func(t sample.Time) bool { return t > c.last })
	if first < 0 && offsetAt(c.last-2*sample.Hour) > offsetAt(instants[0]+2*sample.Hour) && c.last-instants[0] <= 2*sample.Hour {
		return 0, c.r.Errorf(c.Columns[0], "%.40q is in the hour that came twice as the clocks went back, and the rows' order doesn't tell which: write that night's times with their offsets, such as +02:00", cell)
	}
	c.last = instants[max(0, first)]
	return c.last, nil
}

// clocksWentBack reports whether a step from one row's time to the next looks like the
// end of summer time: back to the start of the same hour, on a weekend's night.
func clocksWentBack(last, next sample.Time) bool {
	back := last - next
	hourly := back == 0 && next%sample.Hour == 0
	return isWeekendNight(next) && (hourly || back >= sample.Hour/2 && back <= sample.Hour)
}

func isWeekendNight(wall sample.Time) bool {
	at := wall.UTC()
	return (at.Weekday() == time.Saturday || at.Weekday() == time.Sunday) && (at.Hour() <= 4 || at.Hour() == 23)
}

// MayComeTwice reports whether the last row's time has no zone, and is at an hour that summer time's end may repeat.
func (c *Clock) MayComeTwice() bool { return c.zone == nil && isWeekendNight(c.last) }
