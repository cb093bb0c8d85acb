package scada

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/trend"
)

func TestMemoryGoesByTheValuesHoweverFarApartTheyLie(t *testing.T) {
	const sensors, values = 100, 700
	held := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, step := range []trend.Period{1, -1, trend.Day} {
		seen, before := Seen{}, held()
		for i := range sensors * values {
			if seen.add(1, trend.Value{Sensor: i % sensors, Period: 1e6 + step*trend.Period(i/sensors)}, true) != first {
				t.Fatalf("value %d is not new", i)
			}
		}
		if each := (held() - before) / (sensors * values); each > 30 {
			t.Errorf("%d periods apart, a value takes %d bytes", step, each)
		}
		runtime.KeepAlive(seen)
	}
}

func TestWhatMayBeginAnotherExportRefusesTheFile(t *testing.T) {
	for _, head := range []string{
		"time,turbine,wind speed,power", "time,turbine,power (MW),wind speed", "time (UTC+2),turbine,power,wind speed", "time,turbine,wind speed",
		"Zone: UTC+2\ntime,turbine,power,wind speed",
	} {
		_, rows, err := imported(t, Import{}, goodLines(200)+head+"\n2024-03-06 00:00:00,1,5,7\n")
		if err == nil || len(rows) > 0 || !strings.Contains(err.Error(), "line 202") || !strings.Contains(err.Error(), "file of its own") {
			t.Errorf("%q: %d values are stored, and it says %v", head, len(rows), err)
		}
	}
	if _, rows, err := imported(t, Import{}, goodLines(200)+"time,turbine,power,wind speed\n2024-03-06 00:00:00,1,5,7\n"); err != nil || len(rows) != 402 {
		t.Errorf("with the same header again, %d values are stored: %v", len(rows), err)
	}
}

func TestPageNumbersAndFootersRefuseNoFile(t *testing.T) {
	const title, header, more = "Wind farm report\n", "time,turbine,power,wind speed\n", "2024-03-06 00:00:00,1,5,7\n"
	for _, rest := range []string{
		"Page 1 of 2\n" + header + more + "Page 2 of 2\n", ",,,Seite 1/2\n" + title + header + more,
		more + "Exported by,ann,on request,do not edit\n", more + "Report ends,,no more rows,\nPrinted for ann\n",
	} {
		if _, rows, err := imported(t, Import{}, title+goodLines(200)+rest); err != nil || len(rows) != 402 {
			t.Errorf("with %q, %d values are stored: %v", rest, len(rows), err)
		}
	}
}

func TestAStrayQuoteInAnyColumnRefusesTheFile(t *testing.T) {
	for opens := range 4 {
		for closes := range 4 {
			for _, apart := range []int{1, 50} {
				lines := strings.Split(goodLines(400), "\n")
				quote := func(line, column int, format string) {
					cells := strings.Split(lines[line], ",")
					cells[column] = fmt.Sprintf(format, cells[column])
					lines[line] = strings.Join(cells, ",")
				}
				quote(300, opens, `"%s`)
				quote(300+apart, closes, `"%s"`)
				if _, rows, err := imported(t, Import{}, strings.Join(lines, "\n")); err == nil || !strings.Contains(err.Error(), "line 301: a quote is opened") {
					t.Errorf("from column %d to %d, %d lines on: %d values are stored, and it says %v", opens, closes, apart, len(rows), err)
				}
			}
		}
	}
}

func TestTheLastNumberOfALineThatIsCutShortIsLeftOut(t *testing.T) {
	file, rows, err := imported(t, Import{}, goodLines(200)+"2024-03-06 00:00:00,1,15\n")
	if err != nil || len(rows) != 400 || !strings.Contains(fmt.Sprint(file.Odd), "cut short") {
		t.Errorf("%d values are stored, and it says %q, %v", len(rows), file.Odd, err)
	}
}

// Its writer leaves off empty cells, and the last sensor is out of order from when the power falls to 0. Only that line can't be told from a cut.
func TestAFileWhoseLastSensorFailsIsNotRefused(t *testing.T) {
	whole := goodLines(12_000)
	file, rows, err := imported(t, Import{}, whole+strings.ReplaceAll(goodLines(12_500)[len(whole):], ",7\n", "\n"))
	if err != nil || len(rows) < 24_499 || len(file.Odd) > 1 {
		t.Errorf("%d values are stored, and it says %q, %v", len(rows), file.Odd, err)
	}
}

func TestSoundLinesOfOtherShapesAreAllStored(t *testing.T) {
	const remarks = "time,turbine,remark,power\n2024-03-04 00:00:00,1,,5,\n2024-03-04 00:10:00,1,"
	for text, want := range map[string]int{
		strings.Replace(goodLines(200), ",7\n", "\n", 1): 399, // Its writer leaves off the empty cells at a line's end.
		remarks + "\"Changed oil\nand filter\",6,\n":     2,
		remarks + "\"Oil, seal,\nhose, filter\",6\n":     2,
	} {
		if file, rows, err := imported(t, Import{}, text); err != nil || len(rows) != want || file.Odd != nil {
			t.Errorf("of %.90q, %d values are stored, and it says %q, %v", text, len(rows), file.Odd, err)
		}
	}
}

func TestAnotherExportsTitleRefusesTheFileThoughItsHeaderIsGone(t *testing.T) {
	job := Import{Options: Options{Turbine: "1"}}
	lines := strings.Replace(strings.ReplaceAll(goodLines(200), ":00,1,", ":00,"), "turbine,", "", 1)
	for first, second := range map[string]string{"Turbine: WTG01": "Turbine: WTG02", "WTG01": "WTG02", "Nordfeld 1": "Südfeld 2"} {
		text := "Wind farm report\n" + first + "\n" + lines + "Wind farm report\n" + second + "\n"
		if _, rows, err := imported(t, job, text); err != nil || len(rows) != 400 {
			t.Errorf("with %q as a footer, %d values are stored: %v", second, len(rows), err)
		}
		_, rows, err := imported(t, job, text+"2024-03-06 00:00:00,5,7\n")
		if err == nil || len(rows) > 0 || !strings.Contains(err.Error(), "line 205") || !strings.Contains(err.Error(), "file of its own") {
			t.Errorf("after %q, %d values are stored, and it says %v", second, len(rows), err)
		}
	}
}
