package web_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// withTrends has two hours of oil temperatures on both farms. In the second period, farm 2's peaks at 99 °C, and in the ninth its mean is 96.
func withTrends(t *testing.T) (c *contractor, start api.Time) {
	c, start = newContractor(t), api.At(time.Now().Add(-48*time.Hour).Truncate(24*time.Hour))
	var rows []api.TrendRow
	for i := range 24 {
		r := api.TrendRow{Time: start + api.Time(i%12)*600e9, Farm: 1 + i/12, Turbine: 2, Sensor: "Gear_Oil_Temp", Mean: new(float32(60)), Min: new(float32(59.5)), Max: new(float32(61))}
		switch i {
		case 13:
			*r.Max = 99
		case 20:
			*r.Mean, *r.Max = 96, 97
		}
		rows = append(rows, r)
	}
	equal(t, "the import", must.Get(c.ImportTrends(t.Context(), rows)), api.TrendsImported{Stored: 24})
	return c, start
}

func TestTrendsInEachFormat(t *testing.T) {
	c, start := withTrends(t)
	search := client.TrendSearch{Sensors: []string{"gearbox temps"}, Farm: 2, Step: "1h"}
	file := func(format string) []byte {
		body := must.Get(c.ExportTrends(t.Context(), search, format))
		defer body.Close()
		return must.Get(io.ReadAll(body))
	}
	equal(t, "the CSV", string(file("csv")), fmt.Sprintf("time,farm,turbine,sensor,unit,mean,min,max,deviation,count,imported\n"+
		"%s,2,2,gearbox oil temp,°C,60,59.5,99,,,true\n%s,2,2,gearbox oil temp,°C,66,59.5,97,,,true\n", start, start+3600e9))
	type row struct {
		Sensor    string   `parquet:"sensor"`
		Max       *float32 `parquet:"max"`
		Deviation *float32 `parquet:"deviation"`
	}
	data := file("parquet")
	rows := must.Get(parquet.Read[row](bytes.NewReader(data), int64(len(data))))
	equal(t, "Parquet's rows", fmt.Sprintln(len(rows), rows[1].Sensor, *rows[1].Max, rows[1].Deviation), "2 gearbox oil temp 97 <nil>\n")
	search.Step, search.Since, search.Until = "", start+600e9, start+1800e9
	equal(t, "the rows from 00:10 until 00:30", len(must.Get(c.Trends(t.Context(), search)).Rows), 2)
	must.Get(c.ImportTrends(t.Context(), []api.TrendRow{{Time: search.Since, Farm: 2, Turbine: 2, Sensor: "gearbox oil temp"}}))
	equal(t, "those after one is taken away", len(must.Get(c.Trends(t.Context(), search)).Rows), 1)
}

func TestTrendsAreHeldToAPersonsFarms(t *testing.T) {
	c, _ := withTrends(t)
	own := webtest.Client(t, c.token, c.URL)
	got := must.Get(own.Trends(t.Context(), client.TrendSearch{Sensors: []string{"gearbox oil temp"}}))
	equal(t, "their rows", fmt.Sprint(len(got.Rows), got.Rows[0].Farm), "12 2")
	_, err := own.Trends(t.Context(), client.TrendSearch{Sensors: []string{"gearbox oil temp"}, Farm: 1})
	equal(t, "the other farm", fmt.Sprint(err), "there is no farm 1")
}

func TestWrongTrendRequestsAreRefused(t *testing.T) {
	c, start := withTrends(t)
	for query, want := range map[string]string{
		"": "give sensor", "sensor=powr": "power", "sensor=power&step=0m": "step must be", "sensor=power&step=400d": "step must be",
		"sensor=power&step=1.5d": "step must be", "sensor=power&since=20270105": "milliseconds since 1970",
		"sensor=power&since=1990-01-01": "ten years", "sensor=power&since=2200-01-01": "before until", "sensor=power&turbine=9": "no turbine",
	} {
		if got := c.do("GET", api.Prefix+"/trends?"+query, ""); got.status/100 != 4 || !strings.Contains(got.body, want) {
			t.Errorf("%s gives %d %s", query, got.status, got.body)
		}
	}
	for want, spoil := range map[string]func(*api.TrendRow){
		"no such turbine":  func(r *api.TrendRow) { r.Turbine = 9 },
		"no single sensor": func(r *api.TrendRow) { r.Sensor = "pitch angle" },
		"multiple of ten":  func(r *api.TrendRow) { r.Time++ },
		"are not over":     func(r *api.TrendRow) { r.Time += api.Time(100 * time.Hour) },
		"kept for 731":     func(r *api.TrendRow) { r.Time -= api.Time(731 * 24 * time.Hour) },
		`has "kW"`:         func(r *api.TrendRow) { r.Unit = "MW" },
	} {
		good := api.TrendRow{Time: start, Farm: 1, Turbine: 1, Sensor: "power", Mean: new(float32(1))}
		bad := good
		spoil(&bad)
		if _, err := c.ImportTrends(t.Context(), []api.TrendRow{good, bad}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	equal(t, "the rows that they have stored", len(must.Get(c.Trends(t.Context(), client.TrendSearch{Sensors: []string{"power"}})).Rows), 0)
}

func TestTryingOnTrendsSaysWhatTheyHide(t *testing.T) {
	c, _ := withTrends(t)
	for steps, want := range map[string]string{
		"alert if above 95":                     "6 turbines: 2.2 has 2 alerts and 0 possible. This goes by the extremes",
		"rolling mean 10s | alert if above 95":  "6 turbines: 2.2 has 1 alerts and 2 possible. This goes by ten-minute values, which hide",
		"change over 70 min | alert if above 5": "6 turbines: 2.2 has 1 alerts and 0 possible. <nil>",
		"change over 5s | alert if above 5":     "0 turbines: ten-minute values show nothing of 'change over 5s'",

		"only while producing for 30 min | alert if below 30": "0 turbines: ten-minute values show nothing of 'only while producing for ...'",
	} {
		tried, err := c.TryRule(t.Context(), api.TryRequest{Text: "read gearbox oil temp | " + steps, Trends: true})
		got := fmt.Sprint(len(tried.Places), " turbines: ")
		for _, p := range tried.Places {
			if p.Alerts+p.Possible > 0 {
				got += fmt.Sprintf("%d.%d has %d alerts and %d possible. ", p.Farm, p.Turbine, p.Alerts, p.Possible)
			}
		}
		if got += strings.Join(tried.Caveats, " ") + fmt.Sprint(err); !strings.HasPrefix(got, want) {
			t.Errorf("%s gives %s", steps, got)
		}
	}
}

// In two hours, turbine 1's bearings all peak once, and dip once. Its power has means alone.
func TestTryingOnTrendsCountsOnlyWhatTheyShow(t *testing.T) {
	c, start := newContractor(t), api.At(time.Now().Add(-48*time.Hour).Truncate(24*time.Hour))
	var rows []api.TrendRow
	for i := range 12 {
		r := api.TrendRow{Time: start + api.Time(i)*600e9, Farm: 1, Turbine: 1, Sensor: "power", Mean: new(float32(60))}
		rows = append(rows, r)
		r.Min, r.Max = new(60-map[int]float32{7: 55}[i]), new(60+map[int]float32{3: 39}[i])
		for _, r.Sensor = range []string{"gearbox bearing temp 1", "gearbox bearing temp 2"} {
			rows = append(rows, r)
		}
	}
	must.Get(c.ImportTrends(t.Context(), rows))
	try := func(text string, hours float64) string {
		p := must.Get(c.TryRule(t.Context(), api.TryRequest{Text: "read " + text, Farm: 1, Trends: true, Seconds: 3600 * hours, Through: start + 7200e9})).Places[0]
		return fmt.Sprint(p.Alerts, p.Tested)
	}
	for text, want := range map[string]string{
		"gearbox bearing temp 1 | alert if outside 10 to 95":               "2 true",
		"gearbox bearing temp 1 | warn if below 10 | critical if above 95": "2 true",
		"gearbox bearing temps | group by turbine | alert if above 95":     "1 true",
		"power | alert if above 95":                                        "0 true",
		"gearbox bearing temp 1 | rolling max 10s | alert if above 95":     "1 true",
		"power | rolling max 10s | alert if outside 10 to 95":              "0 false",
		"power | alert if above 50 for 3 hours":                            "0 false",
	} {
		equal(t, text, try(text, 2), want)
	}
	equal(t, "a month with two hours of values", try("power | alert if above 95", 720), "0 false")
}
