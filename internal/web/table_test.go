package web_test

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestSamplesAsOneTable(t *testing.T) {
	cat := catalog.Reference(1, 90)
	gap := sample.Span{From: webtest.Epoch, To: webtest.Epoch + sample.Second}
	cat.Kinds[1].Name, cat.Kinds[1].Unit = "=1+1", "@x"
	backend := webtest.NewBackend(cat)
	site := webtest.Serve(t, backend, web.Options{})
	fill(backend, func(p *records.Piece) error {
		if p.Group.Kind == 1 {
			p.Gaps = []records.Gap{{Span: gap, Reason: records.CopiesLost}}
		}
		return nil
	})
	alert := sealed(t, backend, site, "read gearbox bearing temp | rolling mean 2s | alert if above 95")
	backend.Put(*alert)
	request := client.SampleRequest{Alert: alert.ID().String(), Kinds: []string{"0", "1"}}
	body := must.Get(site.OpenSamplesAs(t.Context(), request, "csv", ""))
	defer body.Close()
	rows := must.Get(csv.NewReader(body).ReadAll())
	equal(t, "the header", strings.Join(rows[0], ","), "time,seconds,farm,turbine,sensor,unit,value,word,quality")

	var want, got []string
	download := must.Get(site.Download(t.Context(), request))
	defer download.Close()
	must.Do(download.Each(func(s *api.Sample) error {
		name := strings.Replace(cat.Kinds[s.Stream.Kind].SensorName(s.Stream.Sensor-1), "=", "'=", 1)
		want = append(want, fmt.Sprint(s.Time, s.Stream.Turbine, name, float32(s.Value)))
		return nil
	}))
	gaps := 0
	for _, row := range rows[1:] {
		if strings.HasPrefix(row[8], "missing") {
			equal(t, "a gap", row[0]+row[5]+row[6]+row[8], fmt.Sprintf("%s'@xmissing since %s", api.Time(gap.To), api.Time(gap.From)))
			gaps++
			continue
		}
		var at api.Time
		var turbine int
		var value float32
		must.Do(at.UnmarshalText([]byte(row[0])))
		must.Get(fmt.Sscan(row[3]+" "+cmp.Or(row[6], "NaN"), &turbine, &value))
		got = append(got, fmt.Sprint(at, turbine, row[4], value))
	}
	slices.Sort(want)
	if slices.Sort(got); len(want) < 1000 || !slices.Equal(got, want) {
		t.Errorf("the table has %d samples, which differ from the download's %d", len(got), len(want))
	}
	equal(t, "the gaps", gaps, cat.Kinds[1].Count)

	zoomed := asAdmin(t, site, "GET", "/alerts/"+request.Alert+"/samples?format=csv&kind=1&from=0.25&to=0.5", "")
	equal(t, "a span inside a gap", strings.SplitAfterN(zoomed.body, "\n", 2)[1], fmt.Sprintf("%s,0.5,1,1,'=1+1,'@x,,,missing since %s\n", api.Time(gap.From+sample.Second/2), api.Time(gap.From)))

	excel := asAdmin(t, site, "GET", "/snapshots/s1/samples?format=excel&decimal=comma&kind=0", "")
	if !strings.HasPrefix(excel.body, "\ufefftime;seconds;") || !strings.Contains(excel.body, ";gearbox bearing temp 1;°C;") || strings.Count(excel.body, "\ufeff") != 1 {
		t.Errorf("Excel gets %.200q", excel.body)
	}
}

func TestTrendsTakeEpochTimesAndAnyStep(t *testing.T) {
	c, monday := newContractor(t), time.Now().UTC().Truncate(7*24*time.Hour).AddDate(0, 0, -21)
	var rows []api.TrendRow
	for day := range 14 {
		rows = append(rows, api.TrendRow{Time: api.At(monday.AddDate(0, 0, day)), Farm: 1, Turbine: 2, Sensor: "gearbox oil temp", Mean: new(float32(50 + day))})
	}
	must.Get(c.ImportTrends(t.Context(), rows))
	for step, want := range map[string]int{"30s": 600, "15m": 1200, "50m": 3600, "5h": 6 * 3600, "36h": 2 * 86400, "1w": 7 * 86400} {
		equal(t, step, must.Get(c.Trends(t.Context(), client.TrendSearch{Sensors: []string{"gearbox oil temp"}, Step: step})).StepSeconds, want)
	}
	since, until := monday.Add(time.Hour), monday.AddDate(0, 0, 14)
	for _, times := range []string{fmt.Sprint("since=", since.UnixMilli(), "&until=", until.UnixMilli()), fmt.Sprint("since=", since.Unix(), "&until=", until.Unix())} {
		got := asAdmin(t, c.Site, "GET", "/trends?sensor=gearbox+oil+temp&format=csv&step=7d&"+times, "")
		equal(t, times, got.body, fmt.Sprintf("time,farm,turbine,sensor,unit,mean,min,max,deviation,count,imported\n"+
			"%s,1,2,gearbox oil temp,°C,53,,,,,true\n%s,1,2,gearbox oil temp,°C,60,,,,,true\n", rows[0].Time, rows[7].Time))
	}
}
