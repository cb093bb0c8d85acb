package hq

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// The caches of old versions are emptied when they reach these sizes.
const cachedRules, cachedCatalogs = 8192, 16

// ruleCache holds versions of rules and of the catalogue, which never change.
type ruleCache struct {
	mu       sync.RWMutex
	rules    map[[2]int]*records.Rule
	sums     map[ruleAt]uint32
	catalogs map[int]*catalog.Catalog
	lost     restore.LostRules
}

type ruleAt struct {
	rule *records.Rule
	farm int
}

// sum is wanted each time that an alert is stored or shown.
func (c *ruleCache) sum(of ruleAt) uint32 {
	c.mu.RLock()
	sum := c.sums[of]
	c.mu.RUnlock()
	if sum != 0 {
		return sum
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sums == nil || len(c.sums) >= cachedRules {
		c.sums = map[ruleAt]uint32{}
	}
	c.sums[of] = of.rule.At(of.farm).Sum()
	return c.sums[of]
}

// Config returns the configuration, or nil while the machine is catching up.
func (h *HQ) Config() *records.Config {
	if v := h.view(); v != nil {
		return v.config
	}
	return nil
}

func findRule(config *records.Config, id int) *records.Rule {
	if i, ok := slices.BinarySearchFunc(config.Rules, id, func(r records.Rule, id int) int { return r.ID - id }); ok {
		return &config.Rules[i]
	}
	return nil
}

// RuleOf implements model.Backend.
func (h *HQ) RuleOf(a *records.Alert) (*records.Rule, *catalog.Catalog) {
	rule, cat, _ := h.rule(a)
	return rule, cat
}

// rule returns the version that raised an alert, as its farm ran it.
func (h *HQ) rule(a *records.Alert) (*records.Rule, *catalog.Catalog, error) {
	if a.ByHand != nil {
		cat, err := h.catalogByHand(a)
		return &records.Rule{}, cat, err
	}
	rule, cat, err := h.ownRule(a.Rule, a.Version)
	if err == nil && (rule == nil || a.RuleSum != 0 && a.RuleSum != h.rules.sum(ruleAt{rule, a.Farm})) {
		rule, cat, err = h.rules.lost.Get(h.archive, a.Rule, a.Version, a.Farm)
	}
	if rule == nil {
		return nil, nil, cmp.Or(err, fmt.Errorf("%w: headquarters has no version %d of rule %d, as after a restore from an earlier backup, so it cannot tell what the snapshot should hold",
			model.ErrNotFound, a.Version, a.Rule))
	}
	return rule.At(a.Farm), cat, nil
}

// ownRule returns a version from the archive's own history, or nils.
func (h *HQ) ownRule(id, version int) (*records.Rule, *catalog.Catalog, error) {
	c := &h.rules
	var cat *catalog.Catalog
	c.mu.RLock()
	rule := c.rules[[2]int{id, version}]
	if rule != nil {
		cat = c.catalogs[rule.Catalog]
	}
	c.mu.RUnlock()
	if cat != nil {
		return rule, cat, nil
	}

	change, err := index.Get[model.RuleChange](h.archive, index.Rules.Key(uint64(id), uint64(version)))
	if change.Value == nil {
		return nil, nil, err
	}
	rule = &change.Value.Rule
	if cat, err = h.Catalog(rule.Catalog); err != nil {
		return nil, nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rules == nil || len(c.rules) >= cachedRules {
		c.rules = map[[2]int]*records.Rule{}
	}
	c.rules[[2]int{id, version}] = rule
	return rule, cat, nil
}

// Catalog returns any version of the catalogue.
func (h *HQ) Catalog(version int) (*catalog.Catalog, error) {
	c := &h.rules
	c.mu.Lock()
	defer c.mu.Unlock()
	if cat := c.catalogs[version]; cat != nil {
		return cat, nil
	}
	record, err := index.Get[catalog.Catalog](h.archive, index.Catalogs.Key(uint64(version)))
	if err != nil {
		return nil, err
	}
	if record.Value == nil {
		return nil, fmt.Errorf("%w: headquarters has no version %d of the catalogue", model.ErrNotFound, version)
	}
	if c.catalogs == nil || len(c.catalogs) >= cachedCatalogs {
		c.catalogs = map[int]*catalog.Catalog{}
	}
	c.catalogs[version] = record.Value
	return record.Value, nil
}

// isUnknown tells an alert that makes no sense here from a failure of the archive.
func isUnknown(err error) bool { return errors.Is(err, model.ErrNotFound) }

// ruleOf returns the rule and catalogue of an alert, as its farm ran them, once it is sure that they have its key.
func (h *HQ) ruleOf(a *records.Alert) (*records.Rule, *catalog.Catalog, error) {
	rule, cat, err := h.rule(a)
	if err != nil || a.ByHand != nil {
		return rule, cat, err
	}
	farm, key := cat.Farm(a.Farm), a.Key
	turbine := farm.Turbine(key.Turbine)
	if farm == nil || key.Turbine != 0 && turbine == nil ||
		key.Sensor != 0 && (!cat.Has(turbine, key.Kind) || key.Sensor < 0 || key.Sensor > cat.Kinds[key.Kind].Count) {
		return nil, nil, fmt.Errorf("%w: the alert is about a farm, turbine or sensor that its rule's catalogue lacks", model.ErrNotFound)
	}
	return rule, cat, nil
}

func (h *HQ) scope(a *records.Alert) (*assemble.Scope, error) {
	rule, cat, err := h.ruleOf(a)
	if err != nil {
		return nil, err
	}
	return assemble.NewScope(a, rule, cat), nil
}

// Edit changes the configuration, and keeps the versions that it adds for ever.
func (h *HQ) Edit(ctx context.Context, e model.Edit) error {
	v := h.view()
	if v == nil {
		return errCatchingUp
	}
	config := v.config
	if e.Base != config.Version {
		return model.ErrConflict
	}
	if e.Catalog != nil || e.Rules != nil {
		if err := h.needUpgrade(ctx, "parts of a rule or of the catalogue"); err != nil {
			return err
		}
	}
	if e.Catalog != nil {
		if err := cmp.Or(h.mayChangeCatalog(ctx, config.Catalog, e.Catalog), v.lineage.MayAddSensors(config.Catalog, e.Catalog, v.farms), restore.KeepsLostMembers(h.archive, config.Catalog, e.Catalog)); err != nil {
			return err
		}
	}
	if err := h.mayRecord(ctx, v, &e); err != nil {
		return err
	}
	e.Rules = slices.Clone(e.Rules)
	if e.Catalog != nil {
		if err := restore.WakeRules(h.archive, config, &e, v.farms); err != nil {
			return err
		}
	}
	planner := h.planner(v)
	for i := range e.Rules {
		planner.fit(&e.Rules[i].Rule, e.Rules[i].Rule.Plan, cmp.Or(e.Catalog, config.Catalog))
	}
	b := archive.Batch{Vital: e.Catalog == nil && e.Rules == nil} // A revocation can't wait for room.
	if e.Access != nil {
		if err := cmp.Or(h.mayLimitAccounts(ctx, config.Access, e.Access), h.mayChangeGateways(ctx, v, e.Access)); err != nil {
			return err
		}
		sealed, err := restore.Seal(h.archive, &b, e.Access)
		if err != nil {
			return err
		}
		e.Access = sealed
	}
	index.PutEdit(&b, config, e, config.Version+1)
	err := h.write(ctx, &b)
	if errors.Is(err, archive.ErrConflict) {
		return model.ErrConflict
	}
	return err
}

// LastRuleID is the highest id that any rule has had, or may have had before a restore.
func (h *HQ) LastRuleID() int {
	last := 0
	if config := h.Config(); config != nil {
		last = max(0, config.Floor-1)
	}
	// If the archive can't be read, the edit that would use the id fails too.
	_ = h.archive.ScanBack(index.Rules.Range(), func(key, _ []byte) bool {
		last = max(last, int(index.Number(key)))
		return false
	})
	return last
}

// HealthOf implements model.Headquarters.
func (h *HQ) HealthOf(farm int) records.Health {
	if v := h.view(); v != nil && v.farms[farm] != nil {
		return v.farms[farm].Health
	}
	return records.Health{}
}

// RuleHistory returns the changes of one rule, or with zero of all, oldest first.
func (h *HQ) RuleHistory(_ context.Context, id int) ([]model.RuleChange, error) {
	keys := index.Rules.Range()
	if id != 0 {
		keys = index.Rules.Range(uint64(id))
	}
	pairs, err := index.All[model.RuleChange](h.archive, keys)
	out := make([]model.RuleChange, len(pairs))
	for i, record := range pairs {
		out[i] = *record.Value
	}
	if id == 0 {
		slices.SortStableFunc(out, func(a, b model.RuleChange) int { return int(a.At - b.At) })
	}
	return out, err
}
