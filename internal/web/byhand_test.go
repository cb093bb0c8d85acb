package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestByHandRefusalsNameTheirCause(t *testing.T) {
	_, site := headquarters(t)
	for body, words := range map[string]string{
		`{}`:                                     "say which farm",
		`{"farm":3}`:                             "no farm 3",
		`{"farm":1,"turbines":[91]}`:             "has no turbine 91",
		`{"farm":1,"turbine_names":["HOT"]}`:     `has no turbine \"HOT\"`,
		`{"farm":1,"turbine_names":["88-91"]}`:   `has no turbine \"88-91\"`,
		`{"farm":1,"turbine_names":["1-3","7"]}`: "turbines 1-3, 7:",
		`{"farm":1,"sensors":"gearbx temps"}`:    "Did you mean 'gearbox temps'",
		`{"farm":1,"sensors":"power or rpm"}`:    "is not a sensor's name",
		`{"farm":1,"sensors":"power,"}`:          `"sensors":90`,
		`{"farm":1,"before_s":-1}`:               "can't be negative",
		`{"farm":1,"before_s":1e300}`:            "an hour at most",
		`{"farm":1,"before_s":0,"after_s":0}`:    "a second at least",
		`{"farm":1,"after_s":301}`:               "ends 5 minutes from now at the latest",
		`{"farm":1,"ago_s":1e300}`:               "30 days ago at the earliest",
		`{"farm":1,"at":"2200-01-01T00:00:00Z"}`: "ends 5 minutes from now at the latest",
		`{"more_of":"f1-x-1"}`:                   "there is no snapshot f1-x-1",

		`{"farm":1,"sensors":"everything","before_s":300}`: "200 million samples at most",
	} {
		if got := asAdmin(t, site, "POST", "/snapshots", body); !strings.Contains(got.body, words) {
			t.Errorf("%s: got %d %s, want %s", body, got.status, got.body, words)
		}
	}
}

func TestByHandIsMadeOnceAndIsNoAlert(t *testing.T) {
	_, site := headquarters(t)
	ctx, req := t.Context(), api.SnapshotRequest{Key: "once", Farm: 1, TurbineNames: []string{"T4"}}
	first, again := must.Get(site.TakeSnapshot(ctx, req)).Alert, must.Get(site.TakeSnapshot(ctx, req)).Alert
	equal(t, "its repeat", fmt.Sprint(again.Snapshot, again.Time), fmt.Sprint(first.Snapshot, first.Time))
	req.Key, req.DryRun = "", true
	equal(t, "a dry run's alert", must.Get(site.TakeSnapshot(ctx, req)).Alert, nil)
	equal(t, "snapshots by hand", len(must.Get(site.Alerts(ctx, client.AlertSearch{ByHand: true}))), 1)
	equal(t, "alerts", len(must.Get(site.Alerts(ctx, client.AlertSearch{}))), 0)
	equal(t, "the metrics count it", strings.Contains(newBrowser(t).do("GET", site.URL+"/metrics", "", "Authorization", "Bearer "+webtest.Token).body, `"none"`), false)
	refused(t, errOf(site.Acknowledge(ctx, api.Action{Snapshot: first.Snapshot})), api.CodeConflict, "is a snapshot by hand")

	req.DryRun = false
	for range 19 {
		must.Get(site.TakeSnapshot(ctx, req))
	}
	refused(t, errOf(site.TakeSnapshot(ctx, req)), api.CodeThrottled, "already has 20")
	req.Key = "once"
	equal(t, "a repeat at the limit", must.Get(site.TakeSnapshot(ctx, req)).Alert.ID, first.ID)
}

func TestMoreOfASnapshotKeepsWhatItHad(t *testing.T) {
	_, site := headquarters(t)
	ctx := t.Context()
	first := must.Get(site.TakeSnapshot(ctx, api.SnapshotRequest{Farm: 2, Turbines: []int{4}, Sensors: "power", AgoSeconds: 600})).Alert
	for want, req := range map[string]api.SnapshotRequest{
		"Farm 2, turbine 4: 1 sensor (power), from":     {BeforeSeconds: new(120.0)},
		"Farm 2, turbine 4: 2 sensors (":                {Sensors: "nacelle temp"},
		"Farm 2, turbines 4-5: 2 sensors (power), from": {Turbines: []int{5}},
		"Farm 2, turbines 4-5: 4 sensors (":             {Turbines: []int{5}, Sensors: "nacelle temp"},
		"Farm 1, turbines 1-90: 90 sensors (power), f":  {Farm: 1, Sensors: "power"},
	} {
		req.MoreOf = first.Snapshot
		more := must.Get(site.TakeSnapshot(ctx, req))
		if !strings.HasPrefix(more.ReadBack, want) || more.Alert.Time != first.Time || more.Window.Through != first.ByHand.Window.Through {
			t.Errorf("got %+v, want %s", more, want)
		}
	}
}

func TestLogReachIgnoresAnEdgeThatIsOnlyNew(t *testing.T) {
	b, site := headquarters(t)
	now := sample.Now()
	reach := func(edges ...records.EdgeHealth) time.Duration {
		b.With(func(s *webtest.State) { s.Fleet.Farms = []model.Farm{{ID: 1, Health: records.Health{Edges: edges}}} })
		return time.Duration(now - sample.Time(must.Get(site.Fleet(t.Context())).Farms[0].LogFrom))
	}
	old, fresh := records.EdgeHealth{HoldFrom: now - 3*sample.Hour}, records.EdgeHealth{HoldFrom: now - sample.Minute}
	equal(t, "with a new edge and a dead one", reach(old, fresh, records.EdgeHealth{}), 3*time.Hour)
	equal(t, "with one at its budget", reach(old, fresh, records.EdgeHealth{HoldFrom: now - sample.Hour, HoldDropped: true}), time.Hour)
}
