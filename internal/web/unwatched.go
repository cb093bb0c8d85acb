package web

import (
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// unwatched is where nothing can ring on one farm, however well that works.
type unwatched struct {
	noRule             bool
	uncovered, shelved []int
}

// unwatchedCache keeps each farm's answer while the rules and shelves stay, since every open page asks each 2 s.
type unwatchedCache struct {
	mu      sync.Mutex
	config  *records.Config
	shelves records.Shelves
	byFarm  map[int]unwatched
}

// of takes the shelves that are in force. A rule counts only once it has reached a farm that is in touch.
func (c *unwatchedCache) of(config *records.Config, shelves records.Shelves, farm *catalog.Farm, heard *model.Farm) unwatched {
	if heard.LinkUp && heard.Config < config.Version {
		runs := map[int]bool{}
		for i := range heard.Rules {
			runs[heard.Rules[i].Rule] = true
		}
		return findUnwatched(config, shelves, farm, func(rule int) bool { return runs[rule] })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.config != config || !slices.Equal(c.shelves, shelves) {
		c.config, c.shelves, c.byFarm = config, shelves, map[int]unwatched{}
	}
	found, ok := c.byFarm[farm.ID]
	if !ok {
		found = findUnwatched(config, shelves, farm, func(int) bool { return true })
		c.byFarm[farm.ID] = found
	}
	return found
}

// findUnwatched lists no station, since many are there only for the turbines' rules to go by.
func findUnwatched(config *records.Config, shelves records.Shelves, farm *catalog.Farm, runs func(rule int) bool) unwatched {
	covered, rings := map[int]bool{}, map[int]bool{}
	for i := 0; i < len(config.Rules) && len(rings) < len(farm.Turbines); i++ {
		rule := &config.Rules[i]
		if !rule.Rings() || rule.Test || !runs(rule.ID) {
			continue
		}
		turbines := rule.Plan.Watched(config.Catalog, farm.ID)
		shelved := shelves.Quieted(rule, farm.ID, turbines)
		for _, turbine := range turbines {
			if covered[turbine] = true; !slices.Contains(shelved, turbine) {
				rings[turbine] = true
			}
		}
	}
	found := unwatched{noRule: len(covered) == 0}
	for _, turbine := range farm.Turbines {
		switch {
		case turbine.Station || rings[turbine.ID]:
		case covered[turbine.ID]:
			found.shelved = append(found.shelved, turbine.ID)
		default:
			found.uncovered = append(found.uncovered, turbine.ID)
		}
	}
	return found
}
