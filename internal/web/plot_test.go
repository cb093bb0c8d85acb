package web_test

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

const meanRule = "read gearbox bearing temps 2 to 3 | rolling mean 2s | warn if above 85 | alert if above 95 for 3s | clear below 80"

// get fetches a path as an admin.
func get[T any](t *testing.T, site *webtest.Site, path string) (out T, err error) {
	got := asAdmin(t, site, "GET", path, "")
	if got.status != http.StatusOK {
		return out, new(decode[api.Error](got.body))
	}
	return decode[T](got.body), nil
}

func TestACloseZoomIsTheDownload(t *testing.T) {
	backend, site := headquarters(t)
	fill(backend, nil)
	a := sealed(t, backend, site, "read gearbox bearing temps | rolling mean 2s | alert if above 95")
	_, all := download(t, site.API, client.SampleRequest{Alert: a.ID().String()})
	trigger := must.Get(get[api.Picture](t, site, "/alerts/"+a.ID().String()+"/snapshot")).Trigger
	for _, stream := range slices.Concat(trigger.Inputs, trigger.Tested) {
		got := must.Get(get[[]api.Series](t, site, fmt.Sprintf("/alerts/%s/plot?stream=%s&from=-2&to=3", a.ID(), stream)))[0]
		want := slices.DeleteFunc(all[stream], func(s api.Sample) bool {
			return sample.Time(s.Time) < a.Time-2*sample.Second || sample.Time(s.Time) > a.Time+3*sample.Second
		})
		equal(t, "count", got.Count, len(want))
		equal(t, "points, with one beyond each end", len(got.Times), len(want)+2)
		for i, s := range want {
			equal(t, "time", got.Times[1+i], (sample.Time(s.Time) - a.Time).Seconds())
			equal(t, "value", float32(got.Values[1+i]), float32(s.Bits.Float()))
		}
	}
	equal(t, "streams", len(trigger.Inputs)+len(trigger.Tested), 2)
}

func TestTriggerSaysWhatWasTested(t *testing.T) {
	backend, site := headquarters(t)
	for text, want := range map[string]string{
		meanRule: "1 inputs, same scale true, hold 3: [{warn true 85} {alert true 95} {clear false 80}]",
		"read gearbox bearing temps 2 to 3 | group by turbine | take spread | alert if outside 1 to 9": "2 inputs, same scale false, hold 0: [{alert true 9} {alert false 1}]",
	} {
		a := webtest.Storm(must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: text, Confirm: true})), "s1", 1)[0]
		if a.Key.Sensor = 2; strings.Contains(text, "group by") {
			a.Key.Sensor = 0
		}
		backend.Put(a)
		got := must.Get(get[api.Picture](t, site, "/alerts/"+a.ID().String()+"/snapshot")).Trigger
		equal(t, text, fmt.Sprintf("%d inputs, same scale %t, hold %g: %v", len(got.Inputs), got.SameScale, got.Hold, got.Limits), want)
	}
}

func TestAPlotShowsGapsAndReadsOnlyItsOwnStreams(t *testing.T) {
	backend, hq := headquarters(t)
	var mu sync.Mutex
	read := map[sample.Group]bool{}
	fill(backend, func(p *records.Piece) error {
		mu.Lock()
		defer mu.Unlock()
		read[p.Group] = true
		p.Gaps = []records.Gap{{Span: sample.Span{From: webtest.Epoch + 5*sample.Second, To: webtest.Epoch + 7*sample.Second}, Reason: records.CopiesLost}}
		return nil
	})
	path := "/alerts/" + sealed(t, backend, hq, hot+" | snapshot everything from whole farm").ID().String()
	farm := webtest.Serve(t, backend, web.Options{Farm: 1})
	for _, site := range []*webtest.Site{hq, farm} {
		got := must.Get(get[[]api.Series](t, site, path+"/plot?stream=farm1.turbine77.kind6.sensor3&buckets=50"))[0]
		equal(t, "gaps", fmt.Sprint(got.Gaps), "[[5 7]]")
		equal(t, "a break in the line", slices.ContainsFunc(got.Values, math.IsNaN), true)
		equal(t, "samples", got.Count, 6001-200)
		equal(t, "groups read", len(read), 1)
	}

	quick := must.Get(get[api.Picture](t, farm, path+"/snapshot?quick=true"))
	equal(t, "streams checked", quick.Progress.Streams, 6)
	equal(t, "streams left out", quick.Unchecked, 89_994)
	equal(t, "turbines offered", len(quick.Models[0].Turbines), 90)
	equal(t, "groups read", len(read), 2)

	extremes := must.Get(get[[]api.Series](t, hq, path+"/extremes?turbine=9"))
	equal(t, "streams of a turbine", len(extremes), 1000)
	equal(t, "extremes", fmt.Sprint(extremes[0].Min, extremes[0].Max, len(extremes[0].Times)), "1 2.5 0")

	for query, words := range map[string]string{
		"":                              "from 1 to 64 streams",
		"stream=gearbox":                "not a stream's name",
		"stream=step1.farm1&from=NaN":   "seconds from the alert",
		"stream=step1.farm1&from=40":    "less than to",
		"stream=step1.farm1&buckets=-1": "whole number",
	} {
		refused(t, errOf(get[any](t, hq, path+"/plot?"+query)), api.CodeBadRequest, words)
	}
	for _, stream := range []string{"step1.farm1.turbine1", "farm2.turbine1.kind0.sensor1", "farm1.turbine1.kind0.sensor7", "farm1.turbine1.kind65536.sensor1", "step-1.farm1.turbine1.kind0.sensor1"} {
		refused(t, errOf(get[any](t, hq, path+"/plot?stream="+stream)), api.CodeNotFound, "no stream")
	}
}

func TestPagesNeedNoSignInAndKeepThePolicy(t *testing.T) {
	_, site := headquarters(t)
	b := newBrowser(t)
	fetch := func(path, tag string) (int, http.Header) {
		got := b.do("GET", site.URL+path, "", "If-None-Match", tag)
		return got.status, got.header
	}
	for path, kind := range map[string]string{"/": "text/html", "/alerts/a0123456789abcdef": "text/html", "/rules/new": "text/html", "/assets/app.js": "text/javascript", "/assets/style.css": "text/css"} {
		status, header := fetch(path, "")
		equal(t, path, fmt.Sprint(status, " ", header.Get("Content-Type")), "200 "+kind+"; charset=utf-8")
		equal(t, "policy", strings.HasPrefix(header.Get("Content-Security-Policy"), "default-src 'self';"), true)
		status, _ = fetch(path, header.Get("ETag"))
		equal(t, "a second visit", status, http.StatusNotModified)
	}
	status, _ := fetch("/assets/", "")
	equal(t, "a listing", status, http.StatusNotFound)
}
