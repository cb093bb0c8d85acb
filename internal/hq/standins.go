package hq

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// withStandIns returns an edit's changes with a plan for each farm that is not upgraded and can't run the rule's own.
// That farm would otherwise lose the rule.
func (v *view) withStandIns(e model.Edit) []model.RuleChange {
	changes, cat := slices.Clone(e.Rules), cmp.Or(e.Catalog, v.config.Catalog)
	behind := v.farmsBehind()
	for i := range changes {
		rule := &changes[i].Rule
		rule.StandIns = nil
		for _, farm := range behind {
			if len(rule.Plan.Watched(cat, farm)) > 0 {
				addStandIn(rule, findRule(v.config, rule.ID), farm, v.farms[farm].Release)
			}
		}
	}
	return changes
}

// farmsBehind lists those that run an earlier release. One that has had a configuration and has not said may run any.
func (v *view) farmsBehind() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.farms)), func(farm int) bool {
		record := v.farms[farm]
		return record.Release >= records.Release || record.Release == 0 && record.Config == 0
	})
}

// addStandIn gives a farm the earlier arithmetic. If it can't run that either, it keeps
// what it had for the same words in the version before, which may be nil.
func addStandIn(rule, before *records.Rule, farm, release int) {
	nearest := *rule
	if nearest.Plan.Holds() {
		nearest.Plan.StopHolding()
	}
	isSame := before != nil && before.Text == rule.Text && before.Catalog == rule.Catalog
	if isSame && !nearest.RunsOn(release) && before.At(farm).RunsOn(release) {
		nearest = *before.At(farm)
	}
	if nearest.HasCondition(&rule.Plan) {
		return
	}
	for i := range rule.StandIns {
		if other := &rule.StandIns[i]; other.Release == release && nearest.HasCondition(&other.Plan) {
			other.Farms = append(other.Farms, farm)
			return
		}
	}
	rule.StandIns = append(rule.StandIns, records.StandIn{Farms: []int{farm}, Release: release, Plan: nearest.Plan})
}

// hasOutgrown reports whether a farm that runs a stand-in for a rule has since been upgraded.
func (v *view) hasOutgrown(rule *records.Rule) bool {
	for _, standIn := range rule.StandIns {
		for _, farm := range standIn.Farms {
			if record := v.farms[farm]; record != nil && record.Release > standIn.Release {
				return true
			}
		}
	}
	return false
}
