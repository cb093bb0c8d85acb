package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestTrends(t *testing.T) {
	sh, day := newShell(t), time.Now().UTC().AddDate(0, 0, -3).Format(time.DateOnly)
	sh.write("good.csv", "time;WTG;P_avg;P_max;other\n"+day+" 00:10;2;5,5;7;1\n")
	sh.write("bad.csv", "time,WTG,P\n"+day+" 00:15,2,5\n")
	const importing, exporting = "trends,import,--farm,1,--column,P=power,--stamps,end,good.csv", "trends,export,power"
	isEmpty := func(after string) {
		if got := sh.run(exporting, "time,farm"); strings.Contains(got, day) {
			t.Errorf("after %s, it has %s", after, got)
		}
	}
	sh.run(importing+",bad.csv", "error:", "bad.csv: line 2")
	sh.run(importing+",--dry-run", "1 value of 1 sensor on 1 turbine", "left out", "other")
	sh.run(importing+",--column,Q=", "error:", "no file has", "Q")
	sh.write("other.csv", "time,WTG,P\n"+day+" 00:10,2,6\n")
	sh.run(importing+",other.csv", "error:", "other.csv: line 2", "another value")
	sh.write("holes.csv", "time,WTG,P,quality\n"+day+" 00:20,2,-9999,good\n"+day+" 00:30,2,5,bad\n"+day+" 00:40,2,5,good\n")
	sh.run(importing+",holes.csv,--dry-run", "was read as a quality", "bad or uncertain quality there: 1.", "1 value left out, for being impossible", "-9999")
	odd := "time,WTG,P\n" + day + " 02:03,2,5\n"
	for turbine := range 12 {
		odd += fmt.Sprintf("%s 01:%d0,%d,5\n", day, turbine%6, 1+turbine/6)
	}
	sh.write("odd.csv", odd)
	sh.run(importing+",odd.csv,--dry-run", "1 odd line left out", `odd.csv: line 2, column "time"`, "odd.csv has 12 values")
	isEmpty("a faulty file and a dry run")
	sh.run(importing, "Imported 1 value")
	sh.run(exporting, day+"T00:00:00.000000000Z,1,2,power,kW,5.5,,7,,,true")
	sh.run(exporting+",--since,"+day+",--until,"+day, day+"T00:00:00.000000000Z,1,2,power")
	sh.run(importing+",--remove", "Removed 1 value")
	isEmpty("removing it")

	sh.run("trends,keep,100", "error:", "--yes")
	sh.run("trends,keep,3,--yes", "error:", "32 to 36500")
	sh.run("trends,keep,forever", "for ever")
	sh.run("retention,365,--yes", "365 days")
	sh.run("trends,keep", "for ever")
}
