package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestAFarmThatIsFarBehindIsNotSaidToBeAlerting(t *testing.T) {
	backend, site := headquarters(t)
	edges := func(ruleLag sample.Time) []records.EdgeHealth {
		return []records.EdgeHealth{{State: "live", SensorsSeen: 5, HorizonLag: ruleLag}}
	}
	for want, health := range map[string]records.Health{
		"yes []": {Edges: edges(30 * sample.Second)},
		"unknown [The farm is up to 60 s behind what the gateways of 90 turbines": {Edges: edges(0), Unread: 90, UnreadFor: sample.Minute},
		"unknown [The farm's slowest rule is 60 s behind":                         {Edges: edges(sample.Minute)},
	} {
		backend.With(func(s *webtest.State) { s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Health: health}} })
		farm := must.Get(site.Fleet(t.Context())).Farms[0]
		if got := fmt.Sprint(farm.Alerting, " ", farm.Problems); !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAFarmsCountsNeedALeaderWithAQuorumAndItsReports(t *testing.T) {
	backend, site := headquarters(t)
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox oil temp | alert if above 95 | only farm 1", Trial: new(true), Confirm: true}))
	leader, live, down := records.EdgeHealth{State: "live", Leader: true}, records.EdgeHealth{State: "live"}, records.EdgeHealth{State: "down"}
	for name, c := range map[string]struct {
		change func(*model.Farm)
		want   string
	}{
		"sound":                  {func(*model.Farm) {}, "true would have raised 0 alerts"},
		"with an older version":  {func(f *model.Farm) { f.Rules[0].Version, f.Rules[0].WouldFire = 99, 7 }, "true and what it would have raised on farm 1 is not known"},
		"with no link":           {func(f *model.Farm) { f.LinkUp = false }, "false and what it would have raised on farm 1 is not known"},
		"with a link that lags":  {func(f *model.Farm) { f.Behind, f.Rules[0].WouldFire = true, 2 }, "false would have raised at least 2 alerts"},
		"with no leader":         {func(f *model.Farm) { f.Health.Edges[0].Leader = false }, "false and what it would have raised on farm 1 is not known"},
		"with its leader only":   {func(f *model.Farm) { f.Health.Edges[1] = down }, "false and what it would have raised on farm 1 is not known"},
		"with one disk that can": {func(f *model.Farm) { f.Health.Edges[1].Voteless = true }, "false and what it would have raised on farm 1 is not known"},
	} {
		farm := model.Farm{ID: 1, LinkUp: true, Health: records.Health{Edges: []records.EdgeHealth{leader, live, down}}, Rules: []records.RuleStatus{{Rule: rule.ID, Version: rule.Version}}}
		c.change(&farm)
		backend.With(func(s *webtest.State) { s.Fleet.Farms = []model.Farm{farm} })
		coverage := must.Get(site.Rule(t.Context(), rule.ID)).Coverage
		_, trial, _ := strings.Cut(coverage.Summary, "on trial, ")
		equal(t, name, fmt.Sprint(must.Get(site.Fleet(t.Context())).Farms[0].Counted, " ", trial), c.want)
		equal(t, name+", whether its coverage is old", coverage.Farms[0].Stale, !farm.LinkUp || farm.Behind)
	}
}
