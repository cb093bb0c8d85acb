package web

import (
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// This file alone says what "watched" means: some rule that rings, and is not shelved there, is testing the turbine now.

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
	covered, ringing := map[int]bool{}, map[int]bool{}
	for i := 0; i < len(config.Rules) && len(ringing) < len(farm.Turbines); i++ {
		rule := &config.Rules[i]
		if !rings(rule) || !runs(rule.ID) {
			continue
		}
		turbines := rule.Plan.Watched(config.Catalog, farm.ID)
		shelved := shelves.Quieted(rule, farm.ID, turbines)
		for _, turbine := range turbines {
			if covered[turbine] = true; !slices.Contains(shelved, turbine) {
				ringing[turbine] = true
			}
		}
	}
	found := unwatched{noRule: len(covered) == 0}
	for _, turbine := range farm.Turbines {
		switch {
		case turbine.Station || ringing[turbine.ID]:
		case covered[turbine.ID]:
			found.shelved = append(found.shelved, turbine.ID)
		default:
			found.uncovered = append(found.uncovered, turbine.ID)
		}
	}
	return found
}

const noTurbineTested = "no rule that rings is testing any of its turbines"

func rings(rule *records.Rule) bool { return rule.Rings() && !rule.Test }

// noteUnwatched gives each turbine that is not watched to one of a farm's three lists. It needs the farm's Alerting,
// since only the reports of a farm that is known to be alerting say what its rules are testing now.
func (s *Server) noteUnwatched(out *api.Farm, config *records.Config, shelves records.Shelves, farm *catalog.Farm, heard *model.Farm) {
	found := s.unwatched.of(config, shelves, farm, heard)
	out.NoRule, out.UncoveredTurbines, out.ShelvedTurbines = found.noRule, found.uncovered, found.shelved
	if out.Alerting != api.AlertingYes || out.NoRule {
		return
	}
	var rest []int
	for _, turbine := range farm.Turbines {
		if (!turbine.Station || out.Turbines == 0) && !slices.Contains(found.uncovered, turbine.ID) && !slices.Contains(found.shelved, turbine.ID) {
			rest = append(rest, turbine.ID)
		}
	}
	out.BlindTurbines = notWatched(rest, config, shelves, heard, func(*records.Rule) bool { return true })
	if len(rest) > 0 && len(out.BlindTurbines) == len(rest) && heard.Config >= config.Version {
		out.Problems = append(out.Problems, "The farm hears sensors, but "+noTurbineTested+".")
	}
}

// notWatched returns those of a farm's turbines that none of the rules which count is watching, by the farm's last report.
// A turbine whose sensors have all fallen silent is one, though a rule with a long window or about silence still has it.
func notWatched(turbines []int, config *records.Config, shelves records.Shelves, heard *model.Farm, counts func(*records.Rule) bool) (found []int) {
	statuses := make(map[int]*records.RuleStatus, len(heard.Rules))
	for i := range heard.Rules {
		statuses[heard.Rules[i].Rule] = &heard.Rules[i]
	}
	left := without(turbines, heard.Health.Silent)
	for i := 0; i < len(config.Rules) && len(left) > 0; i++ {
		rule := &config.Rules[i]
		status := statuses[rule.ID]
		if status == nil || status.Watched == 0 || !rings(rule) || !counts(rule) {
			continue
		}
		blind := slices.Concat(slices.Collect(maps.Values(status.Blind))...)
		if len(without(left, blind)) == 0 {
			continue
		}
		// The farm may run a version that has fewer turbines, and doesn't say which.
		if covered := rule.Plan.Watched(config.Catalog, heard.ID); status.Watched+len(blind) >= len(covered) {
			left = without(left, without(without(covered, blind), shelves.Quieted(rule, heard.ID, covered)))
		}
	}
	for _, id := range turbines {
		if slices.Contains(left, id) || slices.Contains(heard.Health.Silent, id) {
			found = append(found, id)
		}
	}
	return found
}

func without(ids, others []int) []int {
	return slices.DeleteFunc(slices.Clone(ids), func(id int) bool { return slices.Contains(others, id) })
}
