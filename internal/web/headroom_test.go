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

func TestFleetShowsHeadroom(t *testing.T) {
	backend, site := headquarters(t)
	live := func(busy ...float64) (edges []records.EdgeHealth) {
		for _, b := range busy {
			edges = append(edges, records.EdgeHealth{State: "live", SensorsSeen: 5, Cores: 2, Busy: b})
		}
		return edges
	}
	behind := func(caughtUpAt sample.Time) records.Health {
		return records.Health{Edges: live(1, 1, 1), Unread: 9, UnreadFor: sample.Minute, CaughtUpAt: caughtUpAt}
	}
	for want, health := range map[string]records.Health{
		"{0.5 true It has 50% of its processors spare, and could lose an edge.}":    {Edges: live(0.5, 1, 1.5)},
		"{0.25 false It has 25% of its processors spare, and could fall behind":     {Edges: live(1.5, 1.5, 1.5)},
		"{0.75 false It has 75% of its processors spare, and would lose its quorum": {Edges: append(live(0.5, 0.5), records.EdgeHealth{State: "down"})},
		"<nil> <nil> [The farm has lost its quorum":                                 {Edges: append(live(0.5), records.EdgeHealth{State: "down"}, records.EdgeHealth{State: "down"})},
		"<nil> <nil> []": {Edges: live(1, 1, 0)},
		"{0 false It has nothing spare until it has caught up with its gateways.} &{60": behind(0),
		"At this pace it will have caught up in 2h":                                     behind(sample.Now() + 150*sample.Minute),
		"It is not catching up": behind(sample.Forever),
	} {
		backend.With(func(s *webtest.State) { s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Health: health}} })
		farm := must.Get(site.Fleet(t.Context())).Farms[0]
		if got := fmt.Sprintln(farm.Headroom, farm.Behind, farm.Problems); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
