package web_test

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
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
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// putEvents stores what a kind's sensors said at each second of some periods. A value below zero is no sample.
func putEvents(t *testing.T, b *webtest.Backend, farm, turbine int, kind *catalog.Kind, from sample.Time, periods int, value func(sensor, second int) float64) {
	var rows []trend.Row
	for i := range periods {
		row := trend.Row{Group: sample.Group{Turbine: turbine, Kind: kind.ID}, Period: trend.PeriodOf(from) + trend.Period(i), Version: 1}
		log := events.NewLog(3*sample.Second, kind.Count)
		for sensor := range kind.Count {
			var sum trend.Sum
			for second := 600 * i; second < 600*(i+1); second++ {
				if v := value(sensor, second); v >= 0 {
					log.Note(sensor, from+sample.Time(second)*sample.Second, v, events.Good)
					sum.AddOnLine(v)
				}
			}
			row.Stats = append(row.Stats, sum.Stat(trend.Line))
		}
		row.Events = log.Append(nil)
		rows = append(rows, row)
	}
	must.Do(b.Trends.Put(t.Context(), farm, trend.Chunks(rows)))
}

func kindNamed(b *webtest.Backend, name string) *catalog.Kind {
	cat := b.Config().Catalog
	return &cat.Kinds[cat.Names().Find(name)[0].Kind]
}

// withEvents has half an hour of turbine 2 on both farms. It is faulted from 600 s to 700 s, and silent from 900 s to 1000 s.
func withEvents(t *testing.T) (c *contractor, start sample.Time) {
	c, start = newContractor(t), sample.At(time.Now().Add(-72*time.Hour).Truncate(24*time.Hour))
	for farm := 1; farm <= 2; farm++ {
		putEvents(t, c.backend, farm, 2, kindNamed(c.backend, "turbine state"), start, 3, func(_, second int) float64 {
			return map[int]float64{6: 4, 9: -1}[second/100] + map[bool]float64{true: 62003}[second >= 1000]
		})
		putEvents(t, c.backend, farm, 2, kindNamed(c.backend, "status bit"), start, 3, func(_, second int) float64 { return float64(min(1, second/300)) })
	}
	return c, start
}

func textsOf(log api.EventLog, start sample.Time) string {
	var all []string
	for _, e := range log.Events {
		all = append(all, fmt.Sprintf("%v %s", (sample.Time(e.Time)-start).Seconds(), e.Text))
	}
	for _, g := range log.Gaps {
		all = append(all, fmt.Sprint((sample.Time(g.After)-start).Seconds(), (sample.Time(g.Through)-start).Seconds(), g.Sensors, g.Reason))
	}
	return strings.Join(all, "\n")
}

func TestEventsAreSearchedByTurbineCodeAndTime(t *testing.T) {
	c, start := withEvents(t)
	at := func(second sample.Time) api.Time { return api.Time(start + second*sample.Second) }
	const faulted, stopped = "600 turbine state went from 0 (stopped) to 4 (faulted)", "700 turbine state went from 4 (faulted) to 0 (stopped)"
	for want, search := range map[string]client.EventSearch{
		stopped + "\n" + faulted: {Codes: []string{"Faulted"}, Since: at(0), Until: at(800)},
		stopped:                  {Only: "codes", Since: at(650), Until: at(800)},
		faulted:                  {Sensors: []string{"turbine state"}, Since: at(600), Until: at(600)},
		"1000 turbine state went from 0 (stopped) to 62003, at some time after " + at(899).UTC().Format("2006-01-02 15:04:05Z") +
			"\n1799 2000 [turbine state]no_record\n899 1000 [turbine state]unseen": {Codes: []string{"62003"}, Sensors: []string{"WTUR_TurSt"}, Since: at(0), Until: at(2000)},
		"1000 turbine state went from 0 (stopped) to 62003, at some time after " + at(899).UTC().Format("2006-01-02 15:04:05Z") +
			"\n950 1000 [turbine state]unseen": {Sensors: []string{"turbine state"}, Since: at(950) + 1, Until: at(1100)},
		"300 status bit 7 went from 0 (off) to 1 (on)": {Codes: []string{"on"}, Sensors: []string{"status bit 7"}, Since: at(0), Until: at(800)},
		"0 turbine state was 0 (stopped) when first seen\n-1e-09 10 [generator fan command yaw command stop command]no_record": {Except: []string{"status bits"}, Since: at(0), Until: at(10)},
	} {
		search.Farm, search.Turbines = 2, []string{"2"}
		got := must.Get(c.Events(t.Context(), search))
		if search.Except == nil {
			got.Gaps = slices.DeleteFunc(got.Gaps, func(g api.EventGap) bool { return g.Through <= at(1) })
		}
		equal(t, fmt.Sprintf("%+v", search), textsOf(got, start), want)
	}
}

func TestAValueIsRememberedForADayWhereverASearchBegins(t *testing.T) {
	c, start := withEvents(t)
	for i, hours := range []sample.Time{20, 50} {
		putEvents(t, c.backend, 2, 2, kindNamed(c.backend, "turbine state"), start+hours*sample.Hour, 1, func(int, int) float64 { return float64(1 + i) })
	}
	for _, since := range []sample.Time{1, 19} {
		got := must.Get(c.Events(t.Context(), client.EventSearch{Farm: 2, Since: api.Time(start + since*sample.Hour)}))
		equal(t, "the events", textsOf(api.EventLog{Events: got.Events}, start), "180000 turbine state was 2 (curtailed) when first seen\n"+
			"72000 turbine state went from 62003 to 1 (producing), at some time after "+(start+1799*sample.Second).UTC().Format("2006-01-02 15:04:05Z"))
	}
}

func TestPagesOfEventsLoseAndRepeatNone(t *testing.T) {
	c, _ := withEvents(t)
	whole := must.Get(c.Events(t.Context(), client.EventSearch{Limit: api.MaxEvents}))
	equal(t, "the events", len(whole.Events), 2*(160+4))
	var paged []api.TurbineEvent
	for search := (client.EventSearch{Limit: 37}); len(paged) == 0 || search.Page != ""; {
		page := must.Get(c.Events(t.Context(), search))
		paged, search.Page = append(paged, page.Events...), page.Next
	}
	equal(t, "those of all pages", textsOf(api.EventLog{Events: paged}, 0), textsOf(api.EventLog{Events: whole.Events}, 0))
}

func TestTheNewestGapsAreWholeWhenNotAllFit(t *testing.T) {
	c, start := withEvents(t)
	for turbine := 1; turbine <= 3; turbine++ {
		for _, name := range []string{"yaw command", "stop command"} {
			putEvents(t, c.backend, 1, turbine, kindNamed(c.backend, name), start, 12, func(_, second int) float64 { return float64(min(0, second%10-5)) })
		}
	}
	got := must.Get(c.Events(t.Context(), client.EventSearch{Farm: 1, Sensors: []string{"yaw command", "stop command"}, Since: api.Time(start), Until: api.Time(start + 7199*sample.Second)}))
	equal(t, "the gaps", fmt.Sprint(len(got.Gaps), got.MoreGaps), "100 true")
	for i, g := range got.Gaps {
		equal(t, "a gap", fmt.Sprint((sample.Time(g.Through)-start).Seconds(), g.Turbines, g.Sensors), fmt.Sprint(7195-10*i, " [1 2 3] [yaw command stop command]"))
	}
}

func TestEventsAreHeldToAPersonsFarms(t *testing.T) {
	c, _ := withEvents(t)
	own := webtest.Client(t, c.token, c.URL)
	got := must.Get(own.Events(t.Context(), client.EventSearch{Codes: []string{"4"}}))
	equal(t, "their events", fmt.Sprint(len(got.Events), got.Events[0].Farm, got.Events[1].Farm), "2 2 2")
	equal(t, "a gap of the other farm", slices.ContainsFunc(got.Gaps, func(g api.EventGap) bool { return g.Farm != 2 }), false)
	_, err := own.Events(t.Context(), client.EventSearch{Farm: 1})
	equal(t, "the other farm", fmt.Sprint(err), "there is no farm 1")
}

func TestBadSearchesOfEventsAreRefused(t *testing.T) {
	c, _ := withEvents(t)
	for query, want := range map[string]string{
		"sensor=power": "has no events", "sensor=nonsense": "nonsense", "code=flauted": "flauted", "code=NaN": "NaN", "code=": "code must be", "turbine=99": "99",
		"since=2100-01-01": "since", "since=2001-01-01": "ten years", "limit=10001": "limit", "page=1.2.3": "page", "page=-5.1.1.1.1.1": "page", "format=parquet": "format",
	} {
		if got := c.do("GET", api.Prefix+"/events?"+query, ""); got.status/100 != 4 || !strings.Contains(got.body, want) {
			t.Errorf("%s gives %d %s", query, got.status, got.body)
		}
	}
}

func TestACodesTrendIsNeverAnAverage(t *testing.T) {
	c, start := withEvents(t)
	for search, want := range map[[2]string]string{
		{"turbine state", "10m"}: "0,0,0,,600 ,0,62003,,500 62003,62003,62003,,600", {"turbine state", "1h"}: ",0,62003,,1700", {"status bit 1", "10m"}: "0.5,0,1,0.5,600 1,1,1,0,600 1,1,1,0,600",
	} {
		body := must.Get(c.ExportTrends(t.Context(), client.TrendSearch{Sensors: search[:1], Farm: 2, Step: search[1], Since: api.Time(start)}, "csv"))
		var got []string
		for _, line := range strings.Split(strings.TrimSpace(string(must.Get(io.ReadAll(body)))), "\n")[1:] {
			got = append(got, strings.Join(strings.Split(line, ",")[5:10], ","))
		}
		must.Do(body.Close())
		equal(t, fmt.Sprint(search), strings.Join(got, " "), want)
	}
}

func TestEventsGoOnUnderASensorsNewID(t *testing.T) {
	cat := catalog.Reference(1, 1)
	old := catalog.Kind{ID: sample.KindID(len(cat.Kinds)), Name: "alarm code", Component: "control", Count: 1, Hz: 1, States: []catalog.StateName{{Value: 7, Name: "icing"}}}
	heir := old
	heir.ID, heir.OnChange = old.ID+1, true
	cat.Kinds, cat.Models[0].Kinds = append(cat.Kinds, old, heir), []sample.KindID{heir.ID}
	b, start := webtest.NewBackend(cat), sample.At(time.Now().Add(-72*time.Hour).Truncate(24*time.Hour))
	putEvents(t, b, 1, 1, &old, start, 1, func(_, second int) float64 { return float64(7 * (second / 300)) })
	putEvents(t, b, 1, 1, &heir, start+trend.Step, 1, func(_, second int) float64 { return float64(7 - 7*(second/300)) })
	got := must.Get(webtest.Serve(t, b, web.Options{}).Events(t.Context(), client.EventSearch{Sensors: []string{"alarm code"}, Since: api.Time(start + sample.Second), Until: api.Time(start + 1100*sample.Second)}))
	equal(t, "the log", textsOf(got, start), "900 alarm code went from 7 (icing) to 0\n300 alarm code went from 0 to 7 (icing)")
}

func TestEventsGoOnWhenASensorReturnsToAnEarlierID(t *testing.T) {
	cat := catalog.Reference(1, 1)
	own := catalog.Kind{ID: sample.KindID(len(cat.Kinds)), Name: "alarm code", Component: "control", Count: 1, Hz: 1, States: []catalog.StateName{{Value: 7, Name: "icing"}}}
	between := own
	between.ID, between.Hz, between.States = own.ID+1, 2, []catalog.StateName{{Value: 9, Name: "storm"}}
	cat.Kinds, cat.Models[0].Kinds = append(cat.Kinds, own, between), []sample.KindID{own.ID}
	b, start := webtest.NewBackend(cat), sample.At(time.Now().Add(-72*time.Hour).Truncate(24*time.Hour))
	// It has the other id from 200 s to 1500 s, and is silent from 800 s to 900 s. Both ids have seen its return.
	putEvents(t, b, 1, 1, &own, start, 3, func(_, second int) float64 {
		return map[bool]float64{true: 7, false: -1}[second < 200 || second >= 1500]
	})
	putEvents(t, b, 1, 1, &between, start, 3, func(_, second int) float64 {
		if second < 200 || second > 1502 || second/100 == 8 {
			return -1
		}
		return map[bool]float64{true: 7, false: 9}[second < 1000]
	})
	const changes, silence = "1500 alarm code went from 9 to 7 (icing)\n1000 alarm code went from 7 to 9 (storm)\n", "799 900 [alarm code]unseen"
	site := webtest.Serve(t, b, web.Options{})
	for want, codes := range map[string][]string{changes + silence: nil, "1500 alarm code went from 9 to 7 (icing)\n" + silence: {"icing"}} {
		got := must.Get(site.Events(t.Context(), client.EventSearch{Sensors: []string{"alarm code"}, Codes: codes, Since: api.Time(start + sample.Second), Until: api.Time(start + 1700*sample.Second)}))
		equal(t, "the log", textsOf(got, start), want)
	}
}

func TestAnExportHasItsTurbinesDayBefore(t *testing.T) {
	b := webtest.NewBackend(catalog.Reference(1, 90))
	site := webtest.Serve(t, b, web.Options{})
	fill(b, func(*records.Piece) error { return nil })
	alert := sealed(t, b, site, "read gearbox bearing temp | rolling mean 2s | alert if above 95")
	b.Put(*alert)
	start := trend.PeriodOf(alert.Time - 25*sample.Hour).Start()
	for _, turbine := range []int{alert.Key.Turbine, alert.Key.Turbine%90 + 1} {
		putEvents(t, b, 1, turbine, kindNamed(b, "turbine state"), start, 12, func(_, second int) float64 { return map[int]float64{1: 3, 10: 4}[second/600] })
	}
	putEvents(t, b, 1, alert.Key.Turbine, kindNamed(b, "status bit"), start+23*sample.Hour, 1, func(_, second int) float64 { return float64(second / 5 % 2) })
	body := must.Get(site.Export(t.Context(), client.SampleRequest{Alert: alert.ID().String()}, client.ExportOptions{Format: "csv"}))
	defer body.Close()
	data := must.Get(io.ReadAll(body))
	file := must.Get(must.Get(zip.NewReader(bytes.NewReader(data), int64(len(data)))).Open("events.csv"))
	var got []string
	lines := must.Get(csv.NewReader(file).ReadAll())
	for _, cells := range lines[1 : len(lines)-1] {
		if equal(t, "a line's turbine", cells[3], fmt.Sprint(alert.Key.Turbine)); cells[4] == "turbine state" {
			got = append(got, strings.Join(cells[5:10], ","))
		}
	}
	equal(t, "its last line, of the switches that did not fit", lines[len(lines)-1][5], "more")
	equal(t, "its lines", strings.Join(got, " "), "no_record,,,, change,0,stopped,4,faulted change,4,faulted,0,stopped")
}
