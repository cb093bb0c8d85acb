package replay_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestSlowSensorsAreHeldAgainstThePowerCurveOfTheSameTime(t *testing.T) {
	power := map[int]float64{4: 80, 6: 350, 9: 1200, 13: 2000, 20: 2000}
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz\nwind speed,m/s,1\npower,kW,1\n"),
		strings.NewReader("farm,turbine,power curve\n1,1,4=80; 6=350; 9=1200; 13=2000; 20=2000\n")))
	for _, c := range []struct {
		share, skew float64
		alerts      int
	}{{1, 0, 0}, {1, 0.3, 0}, {0.78, 0, 1}, {0.78, 0.3, 1}} {
		rng, file := rand.New(rand.NewPCG(1, 2)), "time (s),wind speed,power\n"
		for i := range 40 {
			wind := []int{4, 6, 9, 13, 20}[rng.IntN(5)]
			if c.skew == 0 {
				file += fmt.Sprintf("%d,%d,%v\n", 600*i, wind, c.share*power[wind])
			} else {
				file += fmt.Sprintf("%d,,%v\n%v,%d,\n", 600*i, c.share*power[wind], float64(600*i)+c.skew, wind)
			}
		}
		var out strings.Builder
		job := newJob("read power | rolling mean 10 min | compare with power curve in % | warn if outside -15 to 15", strings.NewReader(file), &out, io.Discard)
		job.Fleet, job.JSON = cat, true
		if err := job.Run(t.Context()); err != nil || strings.Count(out.String(), `"raised"`) != c.alerts || strings.Contains(out.String(), `"cleared"`) || strings.Contains(out.String(), "untested") {
			t.Errorf("%+v: got %.600s%v", c, &out, err)
		}
	}
}
