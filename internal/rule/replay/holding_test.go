package replay_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestAWindowKeepsTheValuesInForce(t *testing.T) {
	const sheet = "name,component,count,unit,hz,on change\nbearing temp,gearbox,3,°C,10,yes\nprobe,gearbox,2,°C,0.1,\n"
	// Each second has a row. The first and third bearings report once, and the second keeps moving.
	bearings := func(first, second int) string {
		return rows("time,bearing temp 1,bearing temp 2,bearing temp 3", 60, func(i int) string {
			if i == 0 {
				return fmt.Sprintf("0,%d,%d,40", first, second)
			}
			return fmt.Sprintf("%d,,%d,", i, second+i%2)
		})
	}
	inTurns := rows("time,probe 1,probe 2", 40, func(i int) string { return fmt.Sprint(5*i, []string{",120,", ",,40"}[i%2]) })
	for _, c := range []struct{ rule, file, want string }{
		{"read bearing temps | group by turbine | rolling max 10s | alert if above 95", bearings(120, 60), "is 120 °C\n1 alert"},
		{"read bearing temps | group by turbine | rolling mean 10s | alert if above 95", bearings(40, 96), "0 alerts"},
		{"read bearing temp 1 | rolling min 1 min | alert if above 90", "time,bearing temp 1\n0,50\n100,95\n200,96\n", "alert     159.9 s"},
		{"read probes | group by turbine | rolling max 2s | alert if above 95 | clear after 1s", inTurns, "is 120 °C\n1 alert"},
	} {
		var out strings.Builder
		job := newJob(c.rule, strings.NewReader(c.file), &out, &out)
		job.Fleet = must.Get(catalog.InRows(strings.NewReader(sheet), 1, 1))
		if err := job.Run(t.Context()); err != nil || !strings.Contains(out.String(), c.want) || strings.Contains(out.String(), "cleared") {
			t.Errorf("%s gave %v and:\n%s\nwant it to hold %q", c.rule, err, &out, c.want)
		}
	}
}
