package ontrends_test

import (
	"fmt"
	"math"
	"math/rand/v2"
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

const (
	turbines              = 5
	zero     trend.Period = 3_000_001
	drift                 = "read gearbox bearing temps | rolling mean 1 day | compare with farm | change over 14 days | warn if above 3"
)

var cat = catalog.Reference(1, turbines)

// signal gives a sensor's values in the period at some distance from zero.
type signal func(name string, turbine, at int) trend.Stat

func steady(v float64) trend.Stat {
	return trend.Stat{Mean: float32(v), Min: float32(v), Max: float32(v), Count: 1}
}

func jobOf(t testing.TB, text string, from, to int, s signal) ontrends.Job {
	t.Helper()
	r := lang.Check(text, cat, nil)
	if r.Plan == nil || !r.Plan.OnTrends {
		t.Fatalf("%s: %s", text, r.Message)
	}
	return ontrends.Job{Condition: &r.Plan.Condition, Catalog: cat, Farm: 1, From: zero + trend.Period(from), To: zero + trend.Period(to),
		Source: func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
			for p := from; p < to; p++ {
				for turbine := 1; turbine <= turbines; turbine++ {
					row := trend.Row{Group: sample.Group{Turbine: turbine, Kind: kind}, Period: p}
					for i := range cat.Kinds[kind].Count {
						row.Stats = append(row.Stats, s(cat.Kinds[kind].SensorName(i), turbine, int(p-zero)))
					}
					must.Do(visit(&row))
				}
			}
			return nil
		}}
}

// bearings follow the weather, and lack a tenth of their periods. From zero on, one gains 0.3 °C a day.
func bearings(name string, turbine, at int) trend.Stat {
	rng := rand.New(rand.NewPCG(uint64(at), uint64(turbine)<<8|uint64(name[len(name)-1])))
	v := 60 + float64(turbine) + 10*math.Sin(float64(at)/500) + rng.NormFloat64()
	if name == "gearbox bearing temp 2" && turbine == 4 {
		v += 0.3 * float64(max(0, at)) / 144
	}
	if rng.IntN(10) == 0 {
		return trend.Stat{}
	}
	return steady(v)
}

// byHand is the drift of one sensor, as the docs define it.
func byHand(name string, turbine, at int) float64 {
	apart := func(at int) (own float64) {
		var others []float64
		for id := 1; id <= turbines; id++ {
			value := func(id, p int) float64 {
				if s := bearings(name, id, p); s.Count > 0 {
					return float64(s.Mean)
				}
				return nan
			}
			day := func(of func(p int) float64) float64 {
				return sumUp("mean", known(144, func(i int) float64 { return of(at - i) }), 1)
			}
			median := func(p int) float64 {
				return sumUp("median", known(turbines-1, func(i int) float64 { return value(1+(id+i)%turbines, p) }), 3)
			}
			mean := day(func(p int) float64 { return value(id, p) }) - day(func(p int) float64 { return median(p) + 0*value(id, p) }) + day(median)
			if id == turbine {
				own = mean
			} else {
				others = append(others, mean)
			}
		}
		slices.Sort(others)
		return own - (others[1]+others[2])/2
	}
	return apart(at) - apart(at-14*144)
}

func TestOnlyTheDriftingBearingAlerts(t *testing.T) {
	job := jobOf(t, drift, -5*144, 14*144, bearings)
	alerts, lines, err := job.Judge(ontrends.Past{})
	if err != nil || len(alerts) == 0 || len(lines) != 6*turbines {
		t.Fatal(alerts, len(lines), err)
	}
	for _, a := range alerts {
		if days := float64(a.Period-zero) / 144; a.Key.Turbine != 4 || a.Key.Sensor != 2 || math.Abs(days-10.5) > 1.5 {
			t.Errorf("%+v is on day %.1f", a, days)
		}
		if again := must.Get(job.ValueAt(a.Key, a.Period.End())); again != a.Value {
			t.Errorf("%+v has the value %v when it is calculated alone", a, again)
		}
	}
	for i, l := range lines {
		at := 89 * i
		if want := byHand(cat.Kinds[l.Key.Kind].SensorName(l.Key.Sensor-1), l.Key.Turbine, at-5*144); !(math.Abs(l.Values[at]-want) < 1e-9) {
			t.Errorf("%+v has %v, want %v", l.Key, l.Values[at], want)
		}
	}
}

func TestEachStep(t *testing.T) {
	sensors := func(name string, turbine, at int) trend.Stat {
		odd := float64(at & 1)
		switch name {
		case "power":
			return trend.Stat{Mean: float32(100*turbine + 6*(at&1)), Min: -900, Max: float32(700 + at), Deviation: 4, Count: 1}
		case "yaw error":
			return steady(178 - 354*odd)
		case "nacelle direction":
			return steady(float64((348 + 4*turbine) % 360))
		case "turbine state":
			return trend.Stat{Mean: 1, Min: float32(odd), Max: 1, Count: 1}
		case "gearbox oil temp":
			return map[bool]trend.Stat{true: steady(float64(50 + at))}[at > -5 && turbine != 2]
		}
		return steady(float64(at*turbine) + float64(name[len(name)-1]-'0'))
	}
	for text, want := range map[string]float64{
		"power | rolling mean 2 h":                                                                  103,
		"power | rolling max 2 h":                                                                   700,
		"power | rolling min 2 h":                                                                   -900,
		"power | rolling peak 2 h":                                                                  900,
		"power | rolling std dev 2 h":                                                               5,
		"power | rolling rms 2 h":                                                                   math.Sqrt(103*103 + 25),
		"power | only while producing | rolling mean 2 h":                                           106,
		"power | group by farm | rolling mean 2 h":                                                  303,
		"power | rolling mean 2 h | group by farm | take total":                                     1515,
		"power | rolling mean 2 h | group by feeder | take spread":                                  400,
		"power | rolling mean 2 h | group by farm | count above 250":                                3,
		"power | rolling mean 2 h | compare with farm in %":                                         100 * -250.0 / 353,
		"power | rolling mean 2 h | compare with neighbours":                                        math.NaN(),
		"yaw error | rolling mean 2 h":                                                              -179,
		"yaw error | only while producing | minus nacelle direction | rolling mean 7 days":          -168,
		"nacelle direction | compare with farm | rolling mean 2 h":                                  -10,
		"gearbox bearing temps | group by turbine | take highest | rolling max 2 h":                 6,
		"gearbox bearing temps | rate of change over 2 h":                                           0.1,
		"gearbox oil temp | rolling mean 100 min":                                                   48,
		"gearbox oil temp | rolling mean 110 min":                                                   math.NaN(),
		"gearbox oil temp | rolling mean 100 min | group by farm | take total":                      math.NaN(),
		"gearbox bearing temps | only while power above 0 | rolling mean 2 h":                       math.NaN(),
		"gearbox bearing temps | only while gearbox oil temp above 48.5 | rolling mean 2 h":         0.5,
		"gearbox bearing temps | minus gearbox oil temp | rolling mean 70 min | change over 10 min": 0,
	} {
		unit := map[bool]string{true: "°C/min"}[strings.Contains(text, "rate")]
		got := must.Get(jobOf(t, "read "+text+" | warn if above 1"+unit, 0, 1, sensors).Calculate())[0].Values[0]
		if math.IsNaN(got) != math.IsNaN(want) || math.Abs(got-want) > 1e-9 {
			t.Errorf("%s gives %v, want %v", text, got, want)
		}
	}
}

func TestEpisodes(t *testing.T) {
	const values = "0440066.64140400" // One a period. A dot is none.
	sensors := func(_ string, turbine, at int) trend.Stat {
		if at < 0 || turbine > 1 {
			return steady(0)
		}
		return map[bool]trend.Stat{true: steady(float64(values[at] - '0'))}[values[at] != '.']
	}
	byHand := ontrends.Past{IsCleared: func(a *ontrends.Alert, p trend.Period) bool { return a.Period == zero+1 && p >= zero+3 }}
	for tests, c := range map[string]struct {
		past ontrends.Past
		want string
	}{
		"warn if above 3":                                            {want: "warn 1-3, warn 5-10, warn 11-12, warn 13-14"},
		"warn if above 4":                                            {want: "warn 5-9"},
		"warn if above 3 for 20 min":                                 {want: "warn 2-3, warn 6-10"},
		"warn if above 3 for 30 min":                                 {want: ""},
		"warn if above 3 | clear below 0.5":                          {want: "warn 1-3, warn 5-12, warn 13-14"},
		"warn if above 3 | clear after 20 min":                       {want: "warn 1-4, warn 5-15"},
		"warn if above 3 | critical if above 5 | clear after 30 min": {want: "warn 1-, critical 5-"},
		"warn if above 3 | clear manually":                           {byHand, "warn 1-, warn 5-"},
	} {
		alerts, _, err := jobOf(t, "read power | change over 1 day | "+tests, 0, len(values), sensors).Judge(c.past)
		var got []string
		for _, a := range alerts {
			got = append(got, fmt.Sprint(a.Severity, " ", a.Period-zero, "-", map[bool]string{true: fmt.Sprint(a.Ended - 1 - zero)}[a.Ended != 0]))
		}
		if err != nil || strings.Join(got, ", ") != c.want {
			t.Errorf("%s gives %v, %v, want %s", tests, got, err, c.want)
		}
	}
}
