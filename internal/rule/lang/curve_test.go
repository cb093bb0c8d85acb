package lang

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestEachModelHasItsOwnPowerCurve(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz,aliases\npower,MW,1\nanemometer,km/h,1,wind speed\n"),
		strings.NewReader("farm,turbine,model,power curve\n1,1,A,5=0; 10=2000\n1,2,A\n1,3,B,5=0; 10=3000\n1,4,C\n")))
	const rule = "read power | rolling mean 5 min | compare with power curve in % | warn if below -10"
	if r := checked(t, rule, cat); r.Outcome != Ask || !strings.Contains(r.Message, "no power curve for 1 turbine") {
		t.Errorf("with a model that has no curve: %s: %s", r.Outcome, r.Message)
	}
	r := checked(t, rule+" | except model C", cat)
	if r.Outcome != OK || !strings.Contains(r.ReadBack, "for the average anemometer of the same 5 min") {
		t.Fatalf("%s: %s %s", r.Outcome, r.Message, r.ReadBack)
	}
	for turbine, megawatts := range map[int]float64{1: 2, 2: 2, 3: 3} {
		got := mapped(r.Plan.Steps[1].CurveOf(1, turbine), func(p catalog.CurvePoint) [2]float64 { return [2]float64{rounded(p.Wind, 9), rounded(p.Power, 9)} })
		if !slices.Equal(got, [][2]float64{{18, 0}, {36, megawatts}}) {
			t.Errorf("turbine %d has the curve %v", turbine, got)
		}
	}
}
