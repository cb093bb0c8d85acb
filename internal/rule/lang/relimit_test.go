package lang

import (
	"cmp"
	"fmt"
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
		{"alert if outside -25 to 25", "25", "30", "alert if outside -30 to 30 in °C"},
		{"alert if outside -25-25°F", "-25", "-7.5", "alert if outside -7.5-7.5°F in °F"},
		{"alert if between -25 and +25", "25", "30", "alert if between -30 and 30 in °C"},
		{"alert if above 25 °C or below -25", "25", "30", "alert if above 30 °C or below -30 in °C"},
		{"alert if outside ±25", "25", "30", "alert if outside ±30 in °C"},
		{"alert if outside -20 to 25", "25", "30", "alert if outside -20 to 30 in °C"},
		{"warn if below -25 | critical if above 25", "25", "30", "warn if below -25 | critical if above 30 in °C"},
		{"alert if outside -9-6", "6", "-2", "alert if outside -9 to -2 in °C"},
		{"warn if above 95 | critical if above 95 for 1 min", "95", "100", "warn if above 100 | critical if above 100 for 1 min in °C"},
		{"rate of change over 10s | alert if above 2 °C/min", "2", "3", "rate of change over 10s | alert if above 3 °C/min in °C/min"},
		{"only while power above 95 | alert if above 99 | clear below 95", "95", "92", "only while power above 95 | alert if above 99 | clear below 92 in °C"},
		{"alert if above 95", "203 F", "210", "alert if above 98.889 in °F"},
		{"alert if above 98.889", "210 F", "212", "alert if above 100 in °F"},
		{`message "Over 95, or 95°C: call 95" | alert if above 95`, "95", "100", `message "Over 100, or 100°C: call 95" | alert if above 100 in °C`},
		{"alert if above 95", "95", "1,800", "error: 1,800 could mean"},
		{"alert if above 95", "95", "9 bar", "error: Gearbox oil temp is measured in"},
		{"alert if above 95", "hot", "92", "error: Write a limit in digits"},
	} {
		rule, err := names.WithLimit("", read+c[0], c[1], c[2])
		if got := strings.TrimPrefix(rule.Text, read) + " in " + strings.Join(rule.Units, ", "); err == nil && got != c[3] || err != nil && !strings.HasPrefix("error: "+err.Error(), c[3]) {
			t.Errorf("%q: got %s, %v", c, got, err)
		}
	}
}

func TestLimitsThatShareOnlyTheirNumberAreToldApart(t *testing.T) {
	names := NewVocabulary(catalog.Reference(1, 5))
	for text, want := range map[string]string{
		"alert if below 10":                        "below, in °C",
		"alert if outside 10 to 90":                "below, in °C",
		"rolling mean 10s | alert if above 10":     "above, in °C",
		"compare with farm | alert if above 10":    "compare with farm, above, in °C",
		"change over 5 min | alert if above 10":    "change over 5 min, above, in °C",
		"alert if outside -10 to 10":               "outside ±, in °C",
		"warn if below 10 | critical if above 10 ": "above, in °C; below, in °C",
	} {
		rule, err := names.WithLimit("", "read gearbox oil temp | "+text, "10", "12")
		if got := strings.Join(rule.Sorts, "; "); err != nil || got != want {
			t.Errorf("%q: got %q, %v, want %q", text, got, err, want)
		}
	}
}

func TestANamesNumberIsReadWhole(t *testing.T) {
	names := NewVocabulary(catalog.Reference(1, 3))
	for _, c := range [][5]string{
		{"Over 1,500 kW", "1500", "1500", "1600", "Over 1600 kW"},
		{"Over 1,500", "1.5 MW", "1.5", "1.6", "Over 1,500"},
		{"Over 1,5 MW", "1.5 MW", "1.5", "1.6", "Over 1.6 MW"},
		{"Over 0,125 MW", "0.125 MW", "0.125", "0.2", "Over 0.2 MW"},
		{"Over 10: call, no later than 10:30, if over 10-12", "10", "10", "11", "Over 11: call, no later than 10:30, if over 10-12"},
	} {
		if rule, err := names.WithLimit(c[0], "read power | alert if above "+c[1], c[2], c[3]); err != nil || rule.Name != c[4] {
			t.Errorf("%q becomes %q, %v", c[0], rule.Name, err)
		}
	}
}

func TestWhatANameSaysOfAGateStays(t *testing.T) {
	const text = "read gearbox oil temp | only while nacelle temp above %d | alert if above 60"
	names := NewVocabulary(catalog.Reference(1, 3))
	for _, c := range []struct {
		gate       int
		name, want string
	}{
		{60, "Oil above 60 while nacelle above 60", "Oil above 65 while nacelle above 60"},
		{60, "When the nacelle is over 60 °C: oil above 60", "When the nacelle is over 60 °C: oil above 65"},
		{40, "Ring when oil is above 60", "Ring when oil is above 65"},
	} {
		if rule, err := names.WithLimit(c.name, fmt.Sprintf(text, c.gate), "60", "65"); err != nil || rule.Name != c.want {
			t.Errorf("%q becomes %q, %v", c.name, rule.Name, err)
		}
	}
}

func TestANameFollowsOnlyTheLimitThatItTells(t *testing.T) {
	names := NewVocabulary(catalog.Reference(1, 3))
	for name, want := range map[string]string{
		"Oil above 30": "Oil above 35", "Oil >30 for 30 min": "Oil >35 for 30 min", "30 °C oil": "35 °C oil", "Oil (30C)": "Oil (35C)",
		"Turbine 30": "", "T30 over 30 days": "", "above 300": "", "above 30.5": "", "above 30 bar": "", "above -30": "",
	} {
		if rule, err := names.WithLimit(name, "read gearbox oil temp | alert if above 30", "30", "35"); err != nil || rule.Name != cmp.Or(want, name) {
			t.Errorf("%q becomes %q, %v", name, rule.Name, err)
		}
	}
}
