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

func TestAHoleInPowerOrWindAloneIsNoFaultAndHidesNoLaterOne(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz\nwind speed,m/s,1\npower,kW,1\n"),
		strings.NewReader("farm,turbine,power curve\n1,1,4=400; 20=2000\n")))
	for name, c := range map[string]struct {
		every  int
		isHole func(at int) bool
		hole   string
	}{
		"a gap":            {1, func(at int) bool { return at >= 1800 && at < 2100 }, ""},
		"a bad sample":     {600, func(at int) bool { return at == 1800 }, "nan"},
		"scattered losses": {1, func(at int) bool { return at%10 == 5 }, "nan"},
	} {
		for column := range 2 {
			file := "time (s),wind speed,power\n"
			for at := 0; at < 6000; at += c.every {
				wind := []int{5, 12, 6, 15}[min(3, at/600)] + at/2400
				cells := []string{fmt.Sprint(wind), fmt.Sprint(100 * wind / (1 + at/4200))}
				if c.isHole(at) {
					cells[column] = c.hole
				}
				file += fmt.Sprintf("%d,%s\n", at, strings.Join(cells, ","))
			}
			for text, want := range map[string]int{file[:strings.Index(file, "\n4200,")+1]: 0, file: 1} {
				var out strings.Builder
				job := newJob("read power | rolling mean 10 min | compare with power curve in % | warn if outside -15 to 15", strings.NewReader(text), &out, io.Discard)
				job.Fleet, job.JSON = cat, true
				if err := job.Run(t.Context()); err != nil || strings.Count(out.String(), `"raised"`) != want {
					t.Errorf("%s in column %d: want %d alerts, got %.400s%v", name, column, want, &out, err)
				}
			}
		}
	}
}

func TestPowerWeighsByTimeWhereAWindowHasAFewSamples(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz\nwind speed,m/s,1\npower,kW,1\n"),
		strings.NewReader("farm,turbine,power curve\n1,1,4=400; 20=2000\n")))
	file := "time (s),wind speed,power\n"
	for i := range 40 {
		wind := 5 + 14*(i/10%2)
		file += fmt.Sprintf("%d,%d,%d\n", 120*i, wind, 100*wind)
	}
	var out strings.Builder
	job := newJob("read power | rolling mean 10 min | compare with power curve in % | warn if outside -1 to 1", strings.NewReader(file), &out, io.Discard)
	job.Fleet, job.JSON = cat, true
	if err := job.Run(t.Context()); err != nil || strings.Contains(out.String(), `"raised"`) || strings.Contains(out.String(), "untested") {
		t.Errorf("got %.600s%v", &out, err)
	}
}
