package replay_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestAReportOnChangeValueHoldsUntilItsNextCell(t *testing.T) {
	site := must.Get(catalog.InRows(strings.NewReader("name,unit,hz,on change\noil temp,°C,10,\ndoor,,1,yes\n"), 1, 1))
	// The door opens in the third row. The second file is several batches long, and the third spans days.
	for _, c := range []struct{ count, step int }{{100, 1}, {50_000, 1}, {400, 600}} {
		file := rows("time,oil temp,door", c.count, func(i int) string {
			return fmt.Sprintf("%d,%d,%s", i*c.step, 60+60*(i/(c.count-1)), map[int]string{0: "0", 1: "0", 2: "1"}[i])
		})
		for rule, want := range map[string]string{
			"read oil temp | only while door above 0 | alert if above 95": fmt.Sprintf(`"row":%d,`, c.count),
			"read door | alert if above 0 for 30s":                        fmt.Sprintf(`"seconds":%d,`, 2*c.step+30),
		} {
			var out strings.Builder
			job := newJob(rule, strings.NewReader(file), &out, io.Discard)
			job.Fleet, job.JSON = site, true
			if err := job.Run(t.Context()); err != nil || !strings.Contains(out.String(), want) || !strings.Contains(out.String(), `"alerts":1,`) {
				t.Errorf("%v, %s: got %s%v", c, rule, &out, err)
			}
		}
	}
}
