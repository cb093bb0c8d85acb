package web_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// shaped gives five turbines a signal, by seconds from the first alert. The fifth's has not arrived after that.
func shaped(t *testing.T, signal func(turbine int, name string, sensor int, at float64) float64) (*webtest.Backend, *webtest.Site) {
	cat := catalog.Reference(2, 5)
	cat.Farms[0].Name = "<b>Towie"
	for i := 2; i < 5; i++ {
		cat.Farms[0].Turbines[i].Feeder = 2
	}
	backend := webtest.NewBackend(cat)
	var made sync.Map
	backend.With(func(s *webtest.State) {
		s.Pieces = func(place assemble.Place, span sample.Span) ([]records.Piece, error) {
			if piece, ok := made.Load(place); ok {
				return []records.Piece{piece.(records.Piece)}, nil
			}
			if span = (sample.Span{From: webtest.Epoch - sample.Minute, To: webtest.Epoch + sample.Minute}); place.Turbine == 5 {
				span.To = webtest.Epoch
			}
			run := snapshottest.Run(cat, place, span)
			for cell := range run.Count * run.Sensors {
				v := signal(place.Turbine, cat.Kinds[place.Kind].Name, cell%run.Sensors, (run.Time(cell/run.Sensors) - webtest.Epoch).Seconds())
				binary.LittleEndian.PutUint32(run.Values[4*cell:], math.Float32bits(float32(v)))
			}
			piece := snapshottest.Piece(place.Group, span, run)
			made.Store(place, piece)
			return []records.Piece{piece}, nil
		}
	})
	return backend, webtest.Serve(t, backend, web.Options{})
}

// raise gives each turbine an alert of a new rule, with some verdict.
func raise(t *testing.T, backend *webtest.Backend, site *webtest.Site, text string, verdicts ...string) api.Rule {
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: text, Confirm: true}))
	for i, a := range webtest.Storm(rule, "s1", len(verdicts)) {
		a.Key, a.Review.Verdict = plan.Key{Turbine: i + 1}, verdicts[i]
		backend.Put(a)
		must.Get(backend.Picture(t.Context(), a.ID(), 0)) // Its samples are made now, and not in a request's limited time.
	}
	return rule
}

func TestAGridReportHasEachDipAndTripAndWhatIsMissing(t *testing.T) {
	backend, site := shaped(t, func(turbine int, name string, sensor int, at float64) float64 {
		switch {
		case name == "power" && (turbine == 2 && at >= 1 || turbine == 3 || at >= 0 && at < 2):
			return 0
		case name == "grid voltage" && turbine == 4 && at >= 0:
			return 0
		case name == "grid voltage" && turbine < 3 && sensor == 1 && (at >= 0 && at < 0.15 || at >= 5 && at < 6):
			return 280 + 10*math.Floor(at)
		}
		return 700
	})
	raise(t, backend, site, "read grid voltages | group by turbine | alert if below 600", make([]string, 5)...)
	report := must.Get(get[api.GridReport](t, site, fmt.Sprint("/grid-report?format=json&at=", api.Time(webtest.Epoch))))
	for i, want := range []string{
		"2 dips, 0.15 s to 40% false, lost power, then resumed, 0 notes", "2 dips, 0.15 s to 40% false, tripped, 0 notes", "0 dips, was not producing, 0 notes",
		"1 dips, 29.99 s to 0% true, lost power, then resumed, 0 notes", "0 dips, not known, 2 notes",
	} {
		row, dip := report.Farms[0].Turbines[i], ""
		if d := row.Deepest; d != nil {
			dip = fmt.Sprintf(" %v s to %v%% %v,", d.Seconds, d.Percent, d.Unfinished)
		}
		equal(t, fmt.Sprint("turbine ", i+1), fmt.Sprintf("%d dips,%s %s, %d notes", row.Dips, dip, row.Outcome, len(row.Notes)), want)
	}
	body := must.Get(site.GridReport(t.Context(), report.At, "html"))
	defer body.Close()
	page := string(must.Get(io.ReadAll(body)))
	for _, want := range []string{"&lt;b&gt;Towie", "280 V (40%)", "over 29.990", "Its power lacks", "headquarters has no snapshot"} {
		equal(t, "the page has "+want, strings.Contains(page, want), true)
	}
	refused(t, errOf(site.GridReport(t.Context(), 0, "")), api.CodeBadRequest, "the time of the event")
}

func TestAnEditIsTriedOnVerdicts(t *testing.T) {
	backend, site := shaped(t, func(turbine int, _ string, _ int, at float64) float64 {
		if at >= 0 && (turbine <= 2 || at < 1) {
			return 99
		}
		return 60
	})
	const read = "read gearbox oil temp | group by turbine | "
	rule := raise(t, backend, site, read+"alert if above 95", "real fault", "bad sensor", "bad rule", "test", "real fault")
	for text, want := range map[string]string{
		read + "alert if above 95":                                  "It keeps 1 of 2 real faults, and drops 0 of 2 false alarms. The snapshots can't tell for 1 real fault and 0 false alarms.",
		read + "alert if above 95 for 5s":                           "It keeps 1 of 2 real faults, and drops 1 of 2 false alarms.",
		read + "alert if above 100":                                 "It keeps 0 of 2 real faults, and drops 2 of 2 false alarms.",
		read + "alert if above 95 | except farm 1 turbine 2":        "It keeps 1 of 2 real faults, and drops 1 of 2 false alarms.",
		read + "rolling mean 1 day | alert if above 95":             "can't tell for 2 real faults and 2 false alarms",
		read + "alert if above 95 for 5 min":                        "drops 1 of 2 false alarms. The snapshots can't tell for 2 real faults and 1 false alarm.",
		read + "alert if above 95 for 40s":                          "drops 1 of 2 false alarms. The snapshots can't tell for 2 real faults and 1 false alarm.",
		read + "rolling mean 40s | alert if above 95":               "can't tell for 2 real faults and 2 false alarms",
		read + "alert if above 95 | only while bolt load 1 above 5": "can't tell for 2 real faults and 2 false alarms",
	} {
		if got := must.Get(site.TryOnVerdicts(t.Context(), rule.ID, text)); !strings.Contains(got.Summary, want) {
			t.Errorf("%s: %+v", text, got)
		}
	}
	refused(t, errOf(site.TryOnVerdicts(t.Context(), rule.ID, "read nothing")), api.CodeRuleRefused, "")
}

func TestAFeedersAlertIsTriedOnItsOwnFeeder(t *testing.T) {
	backend, site := shaped(t, func(turbine int, _ string, _ int, at float64) float64 {
		if at < 0 {
			return 60
		}
		return 96 + float64(turbine)
	})
	const read = "read gearbox oil temp | group by feeder | take highest | "
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: read + "alert if above 95", Confirm: true}))
	a := webtest.Storm(rule, "s1", 1)[0]
	a.Key, a.Review.Verdict = plan.Key{Feeder: 1}, "real fault"
	backend.Put(a)
	must.Get(backend.Picture(t.Context(), a.ID(), 0))
	for limit, want := range map[string]string{"97": "It keeps 1 of 1", "98.5": "It keeps 0 of 1", "97 | only farm 1 turbine 3": "It keeps 0 of 1"} {
		got := must.Get(site.TryOnVerdicts(t.Context(), rule.ID, read+"alert if above "+limit))
		if !strings.Contains(got.Summary, want) || strings.Contains(got.Summary, "can't tell") {
			t.Errorf("above %s: %+v", limit, got)
		}
	}
}
