package scada

import (
	"strings"
	"testing"
)

func TestOneOddRowRefusesNoOrdinaryFile(t *testing.T) {
	const head, oil = "time,turbine,power\n", "\n2026-07-01 12:00,1,60\n"
	for text, values := range map[string]int{
		"time,turbine,power,quality\n2026-07-01 12:00,1,60,Good\n2026-07-01 12:10,1,I/O Timeout,Bad\n": 1,
		"time,turbine,gearbox oil temp (deg_C)" + oil:                                                  1,
		"time,turbine,gearbox oil temp (Deg. C)" + oil:                                                 1,
		"time,turbine,gearbox oil temp (Grad C)" + oil:                                                 1,
		"time,turbine,generator speed (U/min)" + oil:                                                   1,
		"time,turbine,generator speed (min-1)" + oil:                                                   1,
		"time,turbine,wind speed (m s-1)\n2026-07-01 12:00,1,6\n":                                      1,
		"Timestamp,turbine,power\n46204.5,1,60\n46204.5,2,61\n46204.5069444444,1,62\n":                 3,
		"Timestamp,turbine,power\n46204.5069444444,1,62\n46204.5,1,60\n":                               2,
		head + "2026-10-24 00:00,1,60\n2026-10-24 00:00,1,60\n2026-10-24 00:10,1,61\n":                 2,
		head + "2026-10-25 03:10,1,60\n2026-10-25 03:00,1,61\n2026-10-25 02:20,1,62\n":                 3,
		head + "2026-07-01 12:00:00,1,60\n2026-07-01 12:10:01,1,61\n2026-07-01 12:19:58,1,62\n":        3,
	} {
		if got := read(text, Options{}); strings.Count(got, " NaN NaN NaN") != values {
			t.Errorf("%q: %s", text, got)
		}
	}
	for text, want := range map[string]string{
		"time,turbine,power,quality\n2026-07-01 12:10,1,I/O Timeout,Good\n":            "not a number",
		head + "2026-10-25 02:00,1,60\n2026-10-25 02:50,1,61\n2026-10-25 02:00,1,62\n": "if the clocks went back",
		head + "2026-07-01 12:10:06,1,61\n":                                            "multiple of ten minutes",
	} {
		if got := read(text, Options{}); !strings.Contains(got, want) {
			t.Errorf("%q: %s", text, got)
		}
	}
}
