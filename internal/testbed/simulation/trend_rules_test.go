package simulation

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
)

// Stories of a rule on trends. The audit knows only rules on samples, so they follow it, and check the alerts themselves.

const drifting = "read gearbox bearing temp 2 | rolling mean 1 day | compare with farm | change over 2 days | warn if above 3"

// importDrift gives four turbines three days of history, in the last of which turbine 3 is warmer by some degrees.
func (r *run) importDrift(by float32) {
	var rows []api.TrendRow
	for back := sample.Time(1); back <= 3*144; back++ {
		for turbine := 1; turbine <= 4; turbine++ {
			mean := float32(60 + turbine + int(back%7))
			if turbine == 3 && back <= 144 {
				mean += by
			}
			rows = append(rows, api.TrendRow{Time: api.Time((r.origin/tenMinutes - back) * tenMinutes), Farm: 1, Turbine: turbine, Sensor: "gearbox bearing temp 2", Mean: &mean})
		}
	}
	_, err := r.groups[0].api.ImportTrends(r.ctx, rows)
	r.check(err)
}

// awaitAlerts returns headquarters' alerts, oldest first, once they pass a test.
func (r *run) awaitAlerts(what string, test func([]api.Alert) bool) (alerts []api.Alert) {
	for limit := sample.Now() + deadline; sample.Now() < limit; time.Sleep(5 * time.Second) {
		alerts = r.list(r.groups[0])
		slices.SortFunc(alerts, func(a, b api.Alert) int { return int(a.Time - b.Time) })
		if len(alerts) > 0 && test(alerts) {
			return alerts
		}
	}
	r.Fatalf("waited for %s, and headquarters has %+v", what, alerts)
	return nil
}

// playDrift gives a story the rule's first alert, once that has its record. A period ends about a minute later.
func playDrift(t *testing.T, story func(r *run, first api.Alert)) { playDriftOf(t, drifting, story) }

func playDriftOf(t *testing.T, text string, story func(r *run, first api.Alert)) {
	s := small()
	s.turbines, s.hz, s.startsAt = 4, 1, 7*minute
	play(t, s, func(r *run) { r.importDrift(5) }, func(r *run) {
		_, err := r.groups[0].api.AddRule(r.ctx, api.RuleRequest{Text: text})
		r.check(err)
		story(r, r.awaitAlerts("a record", func(all []api.Alert) bool { return all[0].Saved != 0 })[0])
	})
}

func TestDriftAlertsOnceAndHasTrendsForCauses(t *testing.T) {
	playDrift(t, func(r *run, first api.Alert) {
		hq := r.groups[0].api
		picture, err := hq.Picture(r.ctx, first.ID, 0)
		r.check(err)
		causes, again := picture.Provenance.Trends, picture.Provenance.RecomputedValue
		if first.State != api.Complete || first.Turbine != 3 || math.Abs(float64(first.Value)-5) > 1e-6 || again == nil || *again != first.Value ||
			causes == nil || len(causes.Turbines) != 4 || sample.Time(causes.Until-causes.Since) != 72*sample.Hour {
			r.Fatalf("got %+v, with %+v and %+v", first, causes, picture.Missing)
		}
		r.check(r.addKind())
		r.strike(&fault{kind: powerOff, at: r.now(), length: never, farm: 1, machine: leader})
		time.Sleep(time.Minute)
		rule, err := hq.Rule(r.ctx, first.Rule)
		if r.check(err); !strings.HasPrefix(rule.Coverage.Summary, "watching 4 of 4") {
			r.Errorf("the new leader is %s", rule.Coverage.Summary)
		}
		if probes, err := hq.Probe(r.ctx, first.Rule, 1, 3); err != nil || len(probes) != 1 || probes[0].Value != first.Value {
			r.Errorf("a probe gives %+v, %v", probes, err)
		}
		r.check(hq.RemoveRule(r.ctx, first.Rule))
		r.awaitAlerts("its only alert to end", func(all []api.Alert) bool {
			return len(all) == 1 && all[0].Standing == api.Confirmed && strings.Contains(all[0].ClearedBy, "removed")
		})
	})
}

func TestCorrectedTrendsWithdrawAnAlert(t *testing.T) {
	playDrift(t, func(r *run, _ api.Alert) {
		r.importDrift(1)
		r.awaitAlerts("a withdrawal", func(all []api.Alert) bool { return len(all) == 1 && all[0].Standing == api.Withdrawn })
	})
}

func TestDriftRingsAgainForASensorThatWasRetiredAndIsBack(t *testing.T) {
	playDriftOf(t, strings.Replace(drifting, "temp 2", "temps", 1), func(r *run, _ api.Alert) {
		setCount := func(count int) {
			cat := must.Get(r.groups[0].api.Catalog(r.ctx))
			kindOf(cat, 1, bearings).Count = count
			must.Get(r.groups[0].api.ImportCatalog(r.ctx, api.CatalogImport{Sensors: cat.SensorSheet(), Layout: cat.LayoutSheet()}))
		}
		setCount(1)
		r.awaitAlerts("its end", func(all []api.Alert) bool { return !all[0].Active })
		setCount(6)
		time.Sleep(time.Duration(tenMinutes))
		r.awaitAlerts("a second alert", func(all []api.Alert) bool { return len(all) == 2 && all[1].Active && all[1].Turbine == 3 })
	})
}

// The second alert is raised with the link down, and crosses it ahead of the rows that it needs.
func TestDriftRingsAgainAfterAClearByHand(t *testing.T) {
	playDrift(t, func(r *run, first api.Alert) {
		_, err := r.groups[1].api.Clear(r.ctx, api.Action{Alerts: []string{first.ID}})
		r.check(err)
		mend := r.strike(&fault{kind: linkDown, at: r.now(), farm: 1})
		r.sleepUntil(5*minute + 30*second)
		mend[0]()
		all := r.awaitAlerts("a second record", func(all []api.Alert) bool { return len(all) == 2 && all[1].Saved != 0 })
		if next := all[1]; all[0].Cleared == 0 || next.Cleared != 0 || next.State != api.Complete || next.Revision != 1 || next.Value == first.Value || sample.Time(next.Time)%tenMinutes != 0 {
			r.Errorf("got %+v", all)
		}
	})
}

// The link is up for long enough to carry an alert and its samples, and not its rows.
func TestRecordIsPartialUntilItsTrendsCome(t *testing.T) {
	playDrift(t, func(r *run, first api.Alert) {
		_, err := r.groups[1].api.Clear(r.ctx, api.Action{Alerts: []string{first.ID}})
		r.check(err)
		mend := r.strike(&fault{kind: linkDown, at: r.now(), farm: 1})
		r.sleepUntil(5*minute + 30*second)
		mend[0]()
		time.Sleep(20 * time.Second)
		mend = r.strike(&fault{kind: linkDown, at: r.now(), farm: 1})
		next := r.awaitAlerts("a second record", func(all []api.Alert) bool { return len(all) == 2 && all[1].Saved != 0 })[1]
		picture, err := r.groups[0].api.Picture(r.ctx, next.ID, 0)
		if r.check(err); next.State != api.Partial || len(picture.Missing) != 1 || !strings.Contains(picture.Missing[0].Detail, "trends") {
			r.Errorf("the record is %s, and lacks %+v", next.State, picture.Missing)
		}
		r.verifyExport(next.ID)
		mend[0]()
		r.awaitAlerts("its completion", func(all []api.Alert) bool { return all[1].State == api.Complete })
		r.verifyExport(next.ID)
	})
}

func (r *run) verifyExport(alert string) {
	body, err := r.groups[0].api.Export(r.ctx, client.SampleRequest{Alert: alert}, client.ExportOptions{Format: "csv"})
	r.check(err)
	defer body.Close()
	path := filepath.Join(r.TempDir(), "export.zip")
	r.check(os.WriteFile(path, must.Get(io.ReadAll(body)), 0o600))
	e := must.Get(export.Open(path))
	defer e.Close()
	if report := must.Get(e.Verify(r.ctx)); len(report.Problems) > 0 {
		r.Errorf("its export has the problems %v", report.Problems)
	}
}
