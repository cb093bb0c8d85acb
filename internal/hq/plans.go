package hq

import (
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A farm's seals and values must be those that headquarters gets from the same version of a rule. So where an earlier
// release plans a text otherwise, that plan is stored: as the rule's own until the upgrade is final, and then as a stand-in for its farms.

// planner gives rules the plans that the fleet's releases can run.
type planner struct {
	isFinal      bool
	earlierFarms []int
}

func (h *HQ) planner(v *view) planner {
	farms := slices.DeleteFunc(slices.Sorted(maps.Keys(v.farms)), func(farm int) bool { return !v.isBeforeRelease6(farm) })
	return planner{isFinal: h.archive.Upgraded(), earlierFarms: farms}
}

// fit takes the plan that this release makes of a rule's text.
func (p planner) fit(rule *records.Rule, today plan.Plan, cat *catalog.Catalog) {
	rule.Plan, rule.StandIns = today, nil
	switch earlier, differs := today.BeforeRelease6(cat); {
	case !differs:
	case !p.isFinal:
		rule.Plan = earlier
	case len(p.earlierFarms) > 0:
		rule.StandIns = []records.StandIn{{Farms: p.earlierFarms, Plan: earlier}}
	}
}

// holdsBackConfig reports whether the farm would misread a configuration, as one may that was not known to run an earlier release.
// The leader soon gives out rules that fit it. Only its upgrade helps with a catalogue, and health says so.
func (s *session) holdsBackConfig(config *records.Config) bool {
	t, clash := &s.steward, ""
	if t.record.Release >= records.Release6 {
		return false
	}
	change := config.Catalog.NeedsRelease6(&catalog.Catalog{})
	if slices.ContainsFunc(config.Rules, func(r records.Rule) bool { return r.Plan.Records != nil }) {
		change = "'record if'"
	}
	if change != "" {
		clash = fmt.Sprintf("upgrade farm %d now: it gets no change of rules or catalogue, since %s needs release 0.6.0", s.farm, change)
	}
	if clash != t.record.Clash {
		t.record.Clash, t.storedAt = clash, 0
	}
	return clash != "" || slices.ContainsFunc(config.Rules, func(r records.Rule) bool {
		_, differs := r.At(s.farm).Plan.BeforeRelease6(config.Catalog)
		return differs
	})
}
