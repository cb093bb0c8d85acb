package restore

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// WakeRules adds to a change of the catalogue the rules that came back as removed ones, and that it can run, for as long as health tells of them.
func WakeRules(from index.Reader, config *records.Config, e *model.Edit, farms map[int]*index.Farm) error {
	idle := map[int]bool{}
	for _, f := range farms {
		for _, rule := range f.IdleRules {
			idle[rule] = true
		}
	}
	if len(idle) == 0 || !isMending(config, farms) {
		return nil
	}
	latest, err := index.Get[sample.Time](from, index.Regained.Key())
	if latest.Value == nil {
		return err
	}
	pasts, err := pastsOfRules(from)
	if err != nil {
		return err
	}
	inForce, words := e.Apply(config).Rules, lang.NewVocabulary(e.Catalog)
	for _, id := range slices.Sorted(maps.Keys(idle)) {
		change := pasts[id].last
		rule := &change.Rule
		if change.What != model.RuleRemoved || change.At != *latest.Value || slices.ContainsFunc(inForce, func(r records.Rule) bool { return r.Text == rule.Text }) {
			continue
		}
		if change.Rewords != 0 {
			i := slices.IndexFunc(inForce, func(r records.Rule) bool { return r.ID == change.Rewords })
			if i < 0 || pasts[change.Rewords].edited >= change.At {
				continue
			}
			rule.ID, rule.Version, change.Rewords = inForce[i].ID, inForce[i].Version, 0
		}
		if slices.ContainsFunc(inForce, func(r records.Rule) bool { return r.ID != rule.ID && catalog.Fold(r.Name) == catalog.Fold(rule.Name) }) {
			continue
		}
		if plan := words.Check(rule.Text, nil).Plan; plan != nil {
			change.What, rule.Version, rule.Plan, rule.Catalog = model.RuleRestored, rule.Version+1, *plan, e.Catalog.Version
			e.Rules = append(slices.DeleteFunc(e.Rules, func(c model.RuleChange) bool { return c.Rule.ID == rule.ID }), change)
		}
	}
	return nil
}

func isMending(config *records.Config, farms map[int]*index.Farm) bool {
	for id, f := range farms {
		if HasLostFarm(config, id, f) || f.Lost != 0 && sample.Now()-f.LostAt < lossShown {
			return true
		}
	}
	return false
}
