package lang

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

func TestRulesWithSensorsOfTheFarm(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader(`name,count,unit,hz,kind,station
wind speed,1,m/s,1,,
turbine state,1,,1,state,
mast wind speed,1,m/s,0.1,,met mast
busbar voltage,3,kV,10,,substation
breaker state,1,,1,state,substation`), strings.NewReader("farm,turbine,station\n1,1,\n1,2,\n1,3,\n1,,met mast\n1,,substation\n2,1,\n2,,substation")))
	for _, c := range []struct {
		rule    string
		outcome Outcome
		says    string // In its message, read-back or tidy text.
		saved   string // For farm 1's first key.
	}{
		{"read wind speed | only farm 1 | minus mast wind speed | alert if above 5", OK, "go by its mast wind speed", "[[1 60001] [1]]"},
		{"read wind speed | minus mast wind speed | alert if above 5", Ask, "no mast wind speed on farm 2", ""},
		{"read wind speed | only within 10s after busbar voltages below 30 | alert if above 25", OK, "on 4 turbines", "[[1 60002] [1]]"},
		{"read speeds | only while producing | alert if above 25 | snapshot busbar voltages", OK, "read wind speed |", "[[1] [1] [1] [60002]]"},
		{"read wind speed | only farm 1 | except farm 1 turbine 3 | alert if above 25", OK, "only farm 1 turbines 1 and 2 |", "[[1] [1]]"},
		{"read busbar voltages | only farm 1 | alert if below 30 | snapshot wind speed from whole farm", OK, "on 1 station", "[[60002] [60002] [1 2 3 60001 60002]]"},
		{"read all sensors | only farm 1 feeder 1 | group by turbine | alert if silent for 1 min | snapshot wind speed from feeder", OK, "on 3 of 4 turbines", "[[1] [1] [1 2 3]]"},
		{"read busbar voltages | group by feeder | alert if below 30", Stop, "on no feeder", ""},
		{"read busbar voltages | alert if below 30 | snapshot wind speed from feeder", Ask, "on no feeder", ""},
		{"read wind speed, mast wind speed | only while busbar voltages above 30 | alert if above 25", Stop, "two rules", ""},
	} {
		r := checked(t, c.rule, cat)
		if said := r.Message + r.ReadBack + r.Tidy; r.Outcome != c.outcome || !strings.Contains(said, c.says) {
			t.Errorf("%s: %s: %s", c.rule, r.Outcome, said)
		} else if r.Outcome == OK {
			t.Log(r.ReadBack)
			parts := r.Plan.Scope(cat, 1, plan.Key{Turbine: r.Plan.Watched(cat, 1)[0]}, plan.Window(0), 0)
			if got := fmt.Sprint(mapped(parts, func(p plan.Part) []int { return p.Turbines })); got != c.saved {
				t.Errorf("%s saves streams of %s", c.rule, got)
			}
		}
	}
}

func TestAStationIsOnlyOnTheFeederThatTheLayoutGivesIt(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz,station\npower,kW,1,\nmast wind speed,m/s,1,met mast\nbusbar voltage,kV,1,substation"),
		strings.NewReader("farm,turbine,feeder,station\n1,1,1,\n1,2,2,\n1,,,met mast\n1,,2,substation")))
	for level, want := range map[string]string{"feeder": "[1 2 60002]", "farm": "[1 2 60001 60002]"} {
		r := checked(t, "read all sensors | group by "+level+" | alert if silent for 10s", cat)
		if got := fmt.Sprint(r.Plan.Watched(cat, 1)); got != want {
			t.Errorf("by %s it watches %s, want %s: %s", level, got, want, r.ReadBack)
		}
		if listed := fmt.Sprint(r.Plan.Turbines[1]); level == "feeder" && listed != want || strings.Contains(r.Tidy, "except") {
			t.Errorf("the plan of %q lists %s for release 0.4.0, want %s", r.Tidy, listed, want)
		}
	}
}
