package csvfile

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/windsnap/windsnap/internal/sample"
)

const digits = "0123456789"

var timeUnits = func() map[string]sample.Time {
	all := map[string]sample.Time{}
	for length, spellings := range map[sample.Time]string{
		1:                  "ns nsec nsecs nanos nanosecond nanoseconds",
		1e3:                "us µs μs usec usecs µsec μsec micros microsecond microseconds",
		sample.Millisecond: "ms msec msecs millis millisec millisecs millisecond milliseconds millisekunden",
		sample.Second:      "s sec secs sek second seconds sekunden",
		sample.Minute:      "min mins minute minutes minuten",
		sample.Hour:        "h hr hrs hour hours stunden",
		day:                "d day days",
	} {
		for spelling := range strings.FieldsSeq(spellings) {
			all[spelling] = length
		}
	}
	return all
}()

var (
	humps = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	// runOn is a unit that is joined to its heading, as in "timems". A lone s may be a plural.
	runOn = regexp.MustCompile(`^(timestamp|time|zeit|t)(\pL{2,})$`)
	// overUnit is how physicists write a unit.
	overUnit = regexp.MustCompile(`(?i)^(?:time|zeit|t) */ *(.+)$`)
	// secondName is what may follow that slash and be no unit.
	secondName = regexp.MustCompile(`(?i)date|datum|time|zeit|stamp`)
	// acronym is a run of capitals before a word, as in "MSTime".
	acronym = regexp.MustCompile(`(\p{Lu})(\p{Lu}\p{Ll})`)
)

// beforeZero are the words that part a unit from what it counts from, as in "ms since start".
var beforeZero = []string{"of", "since", "from", "after"}

// wordsOf splits a heading into words in lower case, at marks and at capitals. Digits stay, since "10min" is an interval and no unit.
func wordsOf(heading string) []string {
	isMark := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	words := strings.FieldsFunc(strings.ToLower(humps.ReplaceAllString(heading, "$1 $2")), isMark)
	if len(words) != 1 {
		return words
	}
	if m := runOn.FindStringSubmatch(words[0]); m != nil && timeUnits[m[2]] != 0 {
		return m[1:]
	}
	return words
}

// splitUnit parts a name such as "Time/ms" or "minute of day" into the words before its unit, and that unit or zero.
func splitUnit(name string) (rest string, unit sample.Time) {
	words := wordsOf(name)
	if len(words) == 0 {
		return "", 0
	}
	last := len(words) - 1
	for i := 1; i < len(words); i++ {
		if (slices.Contains(beforeZero, words[i]) || words[i] == "elapsed") && timeUnits[words[i-1]] != 0 {
			last = i - 1
			break
		}
	}
	if timeUnits[words[last]] == 0 || last > 0 && words[last-1] == "of" { // As in "time of day".
		return strings.Join(words, " "), 0
	}
	if last > 0 && strings.Trim(words[last-1], digits) == "" { // As in "time 10 min", which may be an interval.
		return strings.Join(words, " "), 0
	}
	return strings.TrimSuffix(strings.Join(words[:last], " "), " in"), timeUnits[words[last]]
}

// writtenUnit returns what a column's heading has in the place of a unit, known or not.
func writtenUnit(column Column) string {
	if m := overUnit.FindStringSubmatch(column.Name); m != nil && column.Unit == "" && !secondName.MatchString(m[1]) {
		return m[1]
	}
	return column.Unit
}

// timeUnitOf returns the unit that a column's heading gives its times, or zero.
func timeUnitOf(column Column) sample.Time {
	written, _, _ := strings.Cut(strings.ToLower(writtenUnit(column)), " ") // As in "s since start".
	_, named := splitUnit(column.Name)
	return cmp.Or(timeUnits[strings.TrimSuffix(written, ".")], named)
}

// otherUnit returns a word of a heading that may give its times another unit than the one taken, or nothing.
// A unit in brackets or after a slash leaves no doubt.
func otherUnit(column Column, taken sample.Time) string {
	if !namesClock.MatchString(writtenUnit(column)) {
		return ""
	}
	for _, word := range wordsOf(acronym.ReplaceAllString(column.Name, "$1 $2")) {
		if slices.Contains(beforeZero, word) {
			break
		}
		word = strings.TrimRight(word, digits)
		if unit, isUnit := timeUnits[word]; isUnit && unit != taken || word == "ticks" {
			return word
		}
	}
	return ""
}

// namesTime reports whether a heading is that of a column of times.
func namesTime(name string) bool {
	rest, unit := splitUnit(name)
	return timeHeading.MatchString(name) || unit != 0 && slices.Contains([]string{"time", "timestamp", "time stamp"}, rest)
}
