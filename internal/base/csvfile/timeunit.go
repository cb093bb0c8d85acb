package csvfile

import (
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

var timeUnits = func() map[string]sample.Time {
	all := map[string]sample.Time{}
	for length, spellings := range map[sample.Time]string{
		1:                  "ns nsec nsecs nanos nanosecond nanoseconds",
		1e3:                "us µs μs usec usecs µsec μsec micros microsecond microseconds",
		sample.Millisecond: "ms msec msecs millis millisec millisecs millisecond milliseconds",
		sample.Second:      "s sec secs sek second seconds",
		sample.Minute:      "min mins minute minutes",
		sample.Hour:        "h hr hrs hour hours",
		day:                "d day days",
	} {
		for spelling := range strings.FieldsSeq(spellings) {
			all[spelling] = length
		}
	}
	return all
}()

// timeUnitOf returns the unit that a column's heading gives its times, or zero.
func timeUnitOf(column Column) sample.Time {
	unit, _, _ := strings.Cut(strings.ToLower(column.Unit), " ") // As in "s since start".
	if length := timeUnits[unit]; length != 0 {
		return length
	}
	words := strings.Fields(strings.ToLower(strings.ReplaceAll(column.Name, "_", " ")))
	n := len(words)
	if n == 0 || n > 1 && words[n-2] == "of" { // As in "second of day".
		return 0
	}
	return timeUnits[words[n-1]]
}
