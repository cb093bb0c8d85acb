package ontrends_test

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

func TestStationsAndSeveralAnemometers(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,count,unit,hz,station\npower,1,kW,1,\nwind speed,2,m/s,1,\nmast wind speed,1,m/s,1,met mast"),
		strings.NewReader("farm,turbine,station,power curve\n1,1,,3=0;13=2000;25=2000\n1,2,,\n1,,met mast,")))
	means := map[string]float64{"power": 400, "wind speed 1": 7, "wind speed 2": 9, "mast wind speed": 10}
	source := func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
		for _, place := range cat.Farms[0].Turbines {
			for p := from; p < to && cat.Has(&place, kind); p++ {
				row := trend.Row{Group: sample.Group{Turbine: place.ID, Kind: kind}, Period: p}
				for i := range cat.Kinds[kind].Count {
					row.Stats = append(row.Stats, steady(means[cat.Kinds[kind].SensorName(i)]))
				}
				must.Do(visit(&row))
			}
		}
		return nil
	}
	for text, want := range map[string]float64{
		"power | only while mast wind speed above 6 | rolling mean 2 h": 400,
		"wind speed 1 | minus mast wind speed | rolling mean 2 h":       -3,
		"power | rolling mean 2 h | compare with power curve in %":      -60,
	} {
		r := lang.Check("read "+text+" | warn if below 1", cat, nil)
		if r.Plan == nil {
			t.Fatal(r.Message)
		}
		lines := must.Get(ontrends.Job{Condition: &r.Plan.Condition, Catalog: cat, Farm: 1, From: zero, To: zero + 1, Source: source}.Calculate())
		if len(lines) != 2 || lines[0].Values[0] != want || lines[1].Values[0] != want {
			t.Errorf("%s gives %v, want %v for both turbines", text, lines, want)
		}
	}
}
