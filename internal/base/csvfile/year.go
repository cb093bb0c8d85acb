package csvfile

import (
	"fmt"
	"regexp"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

var (
	shortEnds = regexp.MustCompile(`^\d\d\D.*\D\d\d?$`)
	shortISO  = regexp.MustCompile(`^\d\d-\d\d-\d\d$`)
)

// yearFirst reads a date as one that starts with two digits of its year. It is zero if it can't be.
func yearFirst(text string) time.Time {
	if !shortEnds.MatchString(text) {
		return time.Time{}
	}
	return readings("20" + text)[dayFirst]
}

// doubtYear says why a date that was read as t may have its year first: by its form, or
// because it then follows the date before with no jump of a year. Otherwise it returns "".
func doubtYear(text string, t time.Time, before string, beforeAt sample.Time) string {
	other, otherBefore := yearFirst(text), yearFirst(before)
	if other.IsZero() {
		return ""
	}
	step, otherStep := sample.At(t)-beforeAt, sample.At(other)-sample.At(otherBefore)
	jumps := !otherBefore.IsZero() && step >= 365*day && 0 < otherStep && otherStep < step
	if !jumps && (other.Equal(t) || !shortISO.MatchString(text)) {
		return ""
	}
	return fmt.Sprintf("%s could have its year first or last: write dates as %s or, if the year is last, say whether they are %s or %s",
		text, other.Format(time.DateOnly), dayFirst, monthFirst)
}
