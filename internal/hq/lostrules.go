package hq

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A restore loses the versions of rules that came after its backup, and a farm may have raised alerts under those.
// It gives them back. They serve only for such alerts' records, and never come into force.
// Where farms' plans may have differed, each gives its own, which is kept as its stand-in.

var errNotAtFarm = errors.New("the farm has no such version")

// lostRule returns a version that a farm has given back, or nils.
func (h *HQ) lostRule(id, version, farm int) (*records.Rule, *catalog.Catalog, error) {
	c, key := &h.rules, [2]int{id, version}
	c.mu.Lock()
	defer c.mu.Unlock()
	rule := c.lostRules[key]
	if rule == nil {
		stored, err := index.Get[records.Rule](h.archive, index.LostRules.Key(uint64(id), uint64(version)))
		if rule = stored.Value; rule == nil {
			return nil, nil, err
		}
	}
	cat := c.lostCatalogs[rule.Catalog]
	if cat == nil {
		stored, err := index.Get[catalog.Catalog](h.archive, index.LostCatalogs.Key(uint64(rule.Catalog)))
		if cat = stored.Value; cat == nil {
			return nil, nil, err
		}
	}
	if c.lostRules == nil || len(c.lostRules) >= cachedRules || len(c.lostCatalogs) >= cachedCatalogs {
		c.lostRules, c.lostCatalogs = map[[2]int]*records.Rule{}, map[int]*catalog.Catalog{}
	}
	c.lostCatalogs[rule.Catalog] = cat
	if rule.StandIns == nil { // Otherwise more may come.
		c.lostRules[key] = rule
	} else if farm != anyFarm && !rule.HasStandIn(farm) {
		return nil, nil, nil
	}
	return rule, cat, nil
}

// recoverRules has the records made of the farm's alerts that were stored without their rules.
func (s *session) recoverRules() error {
	alerts, err := index.Search(s.ctx, s.archive, model.Query{Farm: s.farm, State: api.Partial, Limit: farmRemembers})
	if err != nil {
		return err
	}
	var void []records.AlertID
	outcomes := map[[2]int]error{}
	for i := range alerts {
		a := &alerts[i]
		row, err := index.GetRow(s.archive, a.ID())
		if err != nil {
			return err
		}
		if !awaitsRule(row.Value) {
			continue
		}
		key := [2]int{a.Rule, a.Version}
		if _, isAsked := outcomes[key]; !isAsked {
			outcomes[key] = s.recoverRule(a.Rule, a.Version)
		}
		if err := outcomes[key]; err != nil && !errors.Is(err, errNotAtFarm) {
			return err
		}
		if _, _, err := s.ruleOf(&a.Alert); err == nil {
			void = append(void, a.ID())
		}
	}
	return s.reopenVoid(void)
}

func awaitsRule(row *index.Row) bool {
	if !row.Committed() || row.Open || row.Alert.ByHand != nil {
		return false
	}
	latest := row.Latest()
	return latest.IsVoid()
}

// recoverRule asks the farm for a version, unless headquarters has it.
func (s *session) recoverRule(id, version int) error {
	if _, _, err := s.rule(id, version, s.farm); !isUnknown(err) {
		return err
	}
	answer, err := s.ask(s.ctx, s.farm, records.Ask{Rule: id, Version: version})
	if err != nil {
		return err
	}
	rule := answer.Rule
	if rule == nil || rule.ID != id || rule.Version != version {
		return errNotAtFarm
	}
	stored, err := index.Get[catalog.Catalog](s.archive, index.LostCatalogs.Key(uint64(rule.Catalog)))
	if err != nil {
		return err
	}
	b, cat := archive.Batch{If: []archive.Condition{stored.Unchanged()}}, stored.Value
	if cat == nil {
		if answer, err = s.ask(s.ctx, s.farm, records.Ask{Catalog: rule.Catalog}); err != nil {
			return err
		}
		if cat = answer.Catalog; cat == nil || cat.Version != rule.Catalog || cat.Validate() != nil {
			return errNotAtFarm
		}
		index.Set(&b, stored.Key, cat)
	}
	if err := rule.Plan.Check(cat); err != nil {
		return fmt.Errorf("%w: %w", errNotAtFarm, err)
	}
	known, err := index.Get[records.Rule](s.archive, index.LostRules.Key(uint64(id), uint64(version)))
	if err != nil {
		return err
	}
	kept := *cmp.Or(known.Value, rule)
	if kept.Catalog != rule.Catalog {
		return errNotAtFarm
	}
	if kept.Plan.DiffersByRelease(cat) {
		kept.StandIns = append(kept.StandIns, records.StandIn{Farms: []int{s.farm}, Plan: rule.Plan})
	}
	b.If = append(b.If, known.Unchanged())
	index.Set(&b, known.Key, kept)
	return s.write(s.ctx, &b)
}

// reopenVoid has some alerts judged at last, and asks for their samples.
func (s *session) reopenVoid(void []records.AlertID) error {
	return updateAll(s.ctx, s.HQ, void, func(b *archive.Batch, ids iter.Seq2[int, records.AlertID]) error {
		var opened []*index.Row
		for _, id := range ids {
			before, err := index.GetRow(s.archive, id)
			if err != nil {
				return err
			}
			if awaitsRule(before.Value) {
				after := *before.Value
				after.Open = true
				index.PutRow(b, before, &after)
				opened = append(opened, &after)
			}
		}
		return errors.Join(s.addCutsOf(b, opened, false), s.addCutsOf(b, opened, true))
	})
}

// tendLostRules recovers rules if some may be lost, and can be had. What fails is tried again.
func (s *session) tendLostRules() {
	if s.hello.Level() < records.Release || !s.restoredLately() || s.hasRules.Swap(true) {
		return
	}
	if err := s.recoverRules(); err != nil {
		s.log.Warn("could not get lost rules back from a farm", "farm", s.farm, "error", err)
		s.hasRules.Store(false)
	}
}

func (s *session) lacksRuleOf(a records.Alert) bool {
	if !s.restoredLately() {
		return false
	}
	_, _, err := s.ruleOf(&a)
	return isUnknown(err)
}
