package scada

import (
	"strings"
	"testing"
)

func TestAUnitCountsWhereverAFileGivesIt(t *testing.T) {
	const at = "2024-03-06 00:00:00,1,"
	for _, form := range []string{
		",,UNIT,m/s\ntime,turbine,power,wind speed\n" + at + "5,7\n",
		"Report\n,,UNIT,m/s\n,,Avg,Avg\ntime,turbine,power,wind speed\n" + at + "5,7\n",
		",,Avg,Avg\n,,[UNIT],[m/s]\ntime,turbine,power,wind speed\n" + at + "5,7\n",
		"Unit:,,UNIT,1/min\ntime,turbine,power,wind speed\n,,Avg,Avg\n" + at + "5,7\n",
		"time,turbine,wind speed,unit,power,unit.1\n" + at + "7,-,5,[UNIT]\n",
		"time,turbine,power,unit,wind speed,unit\n" + at + "5,UNIT,7,m/s\n",
		"time,turbine,wind speed,wind speed unit,power,power unit\n" + at + "7,m/s,5,UNIT\n",
	} {
		if _, rows, err := imported(t, Import{}, strings.Replace(form, "UNIT", "kW", 1)); err != nil || len(rows) != 2 {
			t.Errorf("in kW, %d values are stored of %q: %v", len(rows), form, err)
		}
		if _, rows, err := imported(t, Import{}, strings.Replace(form, "UNIT", "MW", 1)); err == nil || len(rows) > 0 || !strings.Contains(err.Error(), `in "kW"`) {
			t.Errorf("in MW, %d values are stored of %q: %v", len(rows), form, err)
		}
	}
}

func TestAThousandsMarkIsNotTakenForAnythingElse(t *testing.T) {
	for _, separator := range []string{"\t", "|", ";"} {
		text := strings.ReplaceAll("time,turbine,power\n25.03.2024 00:00,1,900\n25.03.2024 00:10,1,1.000\n", ",", separator)
		if _, rows, err := imported(t, Import{}, text); err == nil || len(rows) > 0 || !strings.Contains(err.Error(), "1.000 could be 1000") {
			t.Errorf("parted by %q, %d values are stored: %v", separator, len(rows), err)
		}
	}
	noted := strings.Replace(strings.ReplaceAll(goodLines(200), "\n", ",\n"), "speed,", "speed,note", 1)
	for line, want := range map[string]int{"1,1,500,7,": 400, "1,500,7,seen": 402, "1,500,7,,": 402} {
		if _, rows, err := imported(t, Import{}, noted+"2024-03-06 00:00:00,"+line+"\n"); err != nil || len(rows) != want {
			t.Errorf("with %q, %d values are stored, want %d: %v", line, len(rows), want, err)
		}
	}
}

func TestWhatOnlyLooksLikeAUnitOrASplitNumberRefusesNothing(t *testing.T) {
	const line = "2024-03-06 00:00:00,1,900.0,7"
	for _, text := range []string{
		"(provisional data),,,\n" + goodLines(200) + line, ",,[Grid],Count\n" + goodLines(200) + line, goodLines(200) + line + ",",
		"WTG report\n" + goodLines(200) + ",WTG01,5,7\n" + line,
		strings.Replace(strings.ReplaceAll(goodLines(200), "\n", ",WTG01\n"), "WTG01", "Unit", 1) + line,
	} {
		if _, rows, err := imported(t, Import{}, text+"\n"); err != nil || len(rows) != 402 {
			t.Errorf("%d values are stored of %.60q: %v", len(rows), text, err)
		}
	}
}

func TestAHeadingInWindows1252IsRead(t *testing.T) {
	if _, rows, err := imported(t, Import{}, "time,turbine,gearbox oil temp [\xb0C]\n2024-03-06 00:00:00,1,50\n"); err != nil || len(rows) != 1 {
		t.Errorf("%d values are stored: %v", len(rows), err)
	}
}
