package model

import (
	"fmt"
	"regexp"
	"strconv"
	"time"
	_ "time/tzdata" // A site's machine may have no zones of its own.

	"github.com/windsnap/windsnap/internal/sample"
)

// Hours is a part of each day, by the clocks of one zone. The zero value is the whole day.
type Hours struct {
	From, To int // In minutes after midnight.
	Zone     string
}

var hoursPattern = regexp.MustCompile(`^\s*(\d\d?)(?::([0-5]\d))?\s*(?:-|–|to)\s*(\d\d?)(?::([0-5]\d))?\s*$`)

// ParseHours reads a text such as "18:00-06:00".
func ParseHours(text, zone string) (Hours, error) {
	if text == "" && zone == "" {
		return Hours{}, nil
	}
	const day = 24 * 60
	var n [5]int
	for i, digits := range hoursPattern.FindStringSubmatch(text) {
		n[i], _ = strconv.Atoi(digits) // Minutes that are left out are zero.
	}
	from, to := 60*n[1]+n[2], 60*n[3]+n[4]
	if max(from, to) > day || from%day == to%day {
		return Hours{}, fmt.Errorf("hours are two different times of day, as in 18:00-06:00, and not %q", text)
	}
	if _, err := time.LoadLocation(zone); err != nil || zone == "" || zone == "Local" {
		return Hours{}, fmt.Errorf("hours need a time zone, such as Europe/Berlin or UTC, and %q is none", zone)
	}
	return Hours{from % day, to % day, zone}, nil
}

// Has reports whether a moment is in the hours.
func (h Hours) Has(t sample.Time) bool {
	zone, err := time.LoadLocation(h.Zone)
	if err != nil { // Better to be told too often.
		return true
	}
	hour, minute, _ := t.UTC().In(zone).Clock()
	at := 60*hour + minute
	if h.From < h.To {
		return h.From <= at && at < h.To
	}
	return h.From <= at || at < h.To
}

func (h Hours) String() string {
	if h.Zone == "" {
		return ""
	}
	return fmt.Sprintf("%02d:%02d-%02d:%02d", h.From/60, h.From%60, h.To/60, h.To%60)
}
