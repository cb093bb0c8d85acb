package restore

import (
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// HasLostFarm reports whether a farm runs a configuration of which headquarters has lost even the farm's turbines.
func HasLostFarm(config *records.Config, id int, record *index.Farm) bool {
	return record.Lost != 0 && record.Config == record.Lost && config.Catalog.Farm(id) == nil
}

// Losses tells, in plain words, of what waits after a restore, and of the farms that ran changes which it has lost.
func Losses(config *records.Config, policy *model.Policy, life Lineage, farms map[int]*index.Farm, now sample.Time) []string {
	out := append(unconfirmed(config, policy.Provider), stopped(policy)...)
	if life.Lately(now) && len(policy.Webhooks) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(policy.Changed)), func(at sample.Time) bool { return at > life.At }) {
		out = append(out, `headquarters was restored, and lacks any change of its webhooks that had reached no farm. Check "windsnap webhooks list": `+records.LostChangesAdvice)
	}
	for _, id := range slices.Sorted(maps.Keys(farms)) {
		const ran = "farm %d had version %d of the rules, catalogue and users, which headquarters has lost, as after a restore. "
		switch f := farms[id]; {
		case f.Clash != "":
			out = append(out, f.Clash)
		case f.Lost == 0:
		case HasLostFarm(config, id, f):
			out = append(out, fmt.Sprintf(ran+"It keeps its rules and catalogue, and the samples of its snapshots, until the catalogue here has the farm", id, f.Lost))
		case f.Config == f.Lost || now-f.LostAt < lossShown:
			out = append(out, fmt.Sprintf(ran+"%sCheck the rules, catalogue, people and webhooks: "+records.LostChangesAdvice, id, f.Lost, idleText(f.IdleRules, config)))
		}
	}
	return out
}
