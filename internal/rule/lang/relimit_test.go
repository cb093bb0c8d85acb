package lang

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
)

func TestALimitIsChangedHoweverItIsWritten(t *testing.T) {
	names := NewVocabulary(catalog.Reference(1, 3))
	const read = "read gearbox oil temp | "
	for _, c := range [][4]string{
		{"alert if below 1.5", "1.5", "1,8", "alert if below 1.8 in °C"},
		{"alert if exceeds 95", "95", "92", "alert if exceeds 92 in °C"},
		{"warning if greater than 95,0 for 95s", "95", "92", "warning if greater than 92 for 95s in °C"},
		{"only turbine #2 | alert if above 95 # above 95", "95", "92", "only turbine #2 | alert if above 92 # above 95 in °C"},
		{"alert if above 203°F", "95", "92", "alert if above 197.6°F in °C"},
		{"alert if above 95°F", "95", "92", "alert if above 92°F in °F"},
		{"alert if above 95°F", "95 °C", "92", "alert if above 95°F in "},
		{"warn if above 95°F | critical if above 95°C", "95", "99", "warn if above 99°F | critical if above 99°C in °C, °F"},
		{"alert if above 95", "95 bar", "92", "alert if above 95 in "},
		{"alert if above 95", "203 F", "212", "alert if above 100 in °F"},
		{"alert if outside 1.5-6", "6", "7", "alert if outside 1.5-7 in °C"},
		{"alert if outside -9-6", "6", "-2", "alert if outside -9 to -2 in °C"},
		{"warn if above 95 | critical if above 95 for 1 min", "95", "100", "warn if above 100 | critical if above 100 for 1 min in °C"},
		{"rate of change over 10s | alert if above 2 °C/min", "2", "3", "rate of change over 10s | alert if above 3 °C/min in °C/min"},
		{"only while power above 95 | alert if above 99 | clear below 95", "95", "92", "only while power above 95 | alert if above 99 | clear below 95 in "},
		{"alert if above 95", "95", "1,800", "error: 1,800 could mean"},
		{"alert if above 95", "95", "9 bar", "error: Gearbox oil temp is measured in"},
		{"alert if above 95", "hot", "92", "error: Write a limit in digits"},
	} {
		text, unit, err := names.WithLimit(read+c[0], c[1], c[2])
		if got := strings.TrimPrefix(text, read) + " in " + unit; err == nil && got != c[3] || err != nil && !strings.HasPrefix("error: "+err.Error(), c[3]) {
			t.Errorf("%q: got %s, %v", c, got, err)
		}
	}
}
