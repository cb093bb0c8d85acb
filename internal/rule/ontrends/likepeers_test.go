package ontrends_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

var swingingFarm = must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz\ntemp,°C,1\npower,kW,1\nwind speed,m/s,1"),
	strings.NewReader("farm,turbine,neighbours,power curve\n1,1,2;3;4,0=0; 20=2000\n1,2,1;3;5\n1,3,1;2;4\n1,4,1;3;5\n1,5,2;3;4")))

// monthOf has a row wherever stat gives one, from a month before it is judged.
func monthOf(text string, stat func(kind sample.KindID, turbine int, p trend.Period) trend.Stat) ontrends.Job {
	return ontrends.Job{Condition: &lang.Check(text, swingingFarm, nil).Plan.Condition, Catalog: swingingFarm, Farm: 1, From: zero, To: zero + 30*trend.Day,
		Source: func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
			for p := from; p < to; p++ {
				for turbine := 1; turbine <= 5; turbine++ {
					if s := stat(kind, turbine, p-zero); s.Count > 0 {
						must.Do(visit(&trend.Row{Group: sample.Group{Turbine: turbine, Kind: kind}, Period: p, Stats: []trend.Stat{s}}))
					}
				}
			}
			return nil
		}}
}

func TestAHoleInADailySwingIsNoFaultAndHidesNone(t *testing.T) {
	for _, rule := range []string{
		"read temp | rolling mean 1 day | compare with farm | change over 14 days | warn if outside -3 to 3",
		"read temp | rolling mean 1 day | change over 14 days | compare with neighbours | warn if outside -3 to 3",
		"read temp | rolling max 1 day | compare with farm | warn if outside -3 to 3",
		"read power | rolling mean 1 day | compare with power curve in % | warn if outside -10 to 10",
	} {
		for _, fault := range []float64{0, 4} {
			for start := 2 * trend.Day; start < 3*trend.Day; start += trend.Day / 4 {
				job := monthOf(rule, func(kind sample.KindID, turbine int, p trend.Period) trend.Stat {
					swing, excess := 6*math.Sin(2*math.Pi*float64(p)/float64(trend.Day)), 0.0
					if turbine == 1 && p >= start {
						if excess = fault; kind < 2 && p < start+3*trend.Day {
							return trend.Stat{}
						}
					}
					return steady([]float64{50 + swing + excess, 100 * (10 + swing + excess), 10 + swing}[kind])
				})
				alerts, _, err := job.Judge(ontrends.Past{})
				if err != nil || (len(alerts) > 0) != (fault > 0) {
					t.Fatalf("%s, with a fault of %v and a hole from period %d: %+v, %v", rule, fault, start, alerts, err)
				}
				for _, a := range alerts {
					part := ontrends.Causes(job.Condition, job.Catalog, 1, a.Key, a.Period.End())
					own := job
					own.Source = func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
						return job.Source(kind, from, to, func(r *trend.Row) error {
							if !slices.Contains(part.Turbines, r.Group.Turbine) {
								return nil
							}
							return visit(r)
						})
					}
					if again, err := own.ValueAt(a.Key, a.Period.End()); err != nil || again != a.Value {
						t.Errorf("%s: its causes give %v, %v, for %+v", rule, again, err, a)
					}
				}
			}
		}
	}
}

func TestSpikesAreAlertsOnlyOfRulesThatCouldSeeThem(t *testing.T) {
	for rule, want := range map[string]string{
		"read temp | group by turbine | take highest | alert if above 80": "3 alerts",
		"read temp | rolling max 10s | alert if above 80":                 "3 alerts",
		"read temp | group by turbine | take lowest | alert if above 80":  "3 possible",
		"read temp | rolling max 10s | alert if outside 0 to 80":          "3 possible",
		"read temp | alert if above 60 for 5 min":                         "3 possible",
		"read temp | alert if above 60 for 30 min":                        "0 possible",
		"read temp | rolling max 4 min | alert if above 60 for 12 min":    "3 possible",
		"read temp | rolling max 20 min | alert if above 60 for 25 min":   "3 possible",
		"read temp | rolling max 10s | alert if above 60 for 30 min":      "0 possible",
		"read temp | alert if above 49 for 30 min":                        "4320 possible",
	} {
		job := monthOf(rule, func(_ sample.KindID, turbine int, p trend.Period) trend.Stat {
			s := steady(50)
			if turbine == 1 && (p == 100 || p == 200 || p == 300) {
				s.Max = 88
			}
			return s
		})
		var exact bool
		job.Extremes, exact = ontrends.Bound(job.Condition, job.Catalog)
		got := fmt.Sprint(must.Get(job.Possible())[1], " possible")
		if alerts, _, _ := job.Judge(ontrends.Past{}); exact {
			got = fmt.Sprint(len(alerts), " alerts")
		}
		if got != want {
			t.Errorf("%s: %s", rule, got)
		}
	}
}

func TestAHoleInTheWindIsNoFaultAndHidesNone(t *testing.T) {
	for _, share := range []float64{1, 0.8} {
		for start := 2 * trend.Day; start < 3*trend.Day; start += trend.Day / 4 {
			job := monthOf("read power | rolling mean 1 day | compare with power curve in % | warn if outside -10 to 10", func(kind sample.KindID, turbine int, p trend.Period) trend.Stat {
				wind := 10 + 6*math.Sin(2*math.Pi*float64(p)/float64(trend.Day))
				switch isLate := turbine == 1 && p >= start; {
				case kind == 2 && isLate && p < start+3*trend.Day:
					return trend.Stat{}
				case kind == 2:
					return steady(wind)
				case isLate:
					return steady(100 * wind * share)
				}
				return steady(100 * wind)
			})
			if alerts, _, err := job.Judge(ontrends.Past{}); err != nil || (len(alerts) > 0) != (share < 1) {
				t.Errorf("at %v of its curve, with no wind from period %d: %+v, %v", share, start, alerts, err)
			}
		}
	}
}
