package web_test

import (
	"fmt"
	"strings"
	"testing"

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
