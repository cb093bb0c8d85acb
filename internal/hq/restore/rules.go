package restore

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A restore loses the versions of rules that came after its backup, and a farm may have raised alerts under those.
// It gives them back. They serve only for such alerts' records, and never come into force.
// Where farms' plans may have differed, each gives its own, which is kept as its stand-in.

// ErrNotAtFarm says that a farm can't give a version back.
var ErrNotAtFarm = errors.New("the farm has no such version")

// The caches are emptied when they reach these sizes.
const cachedRules, cachedCatalogs = 8192, 16

// LostRules reads the versions that farms have given back. The zero value is ready.
type LostRules struct {
	mu       sync.Mutex
	rules    map[[2]int]*records.Rule
	catalogs map[int]*catalog.Catalog
}

// Get returns a version that a farm has given back, or nils. Farm zero stands for any.
func (c *LostRules) Get(from index.Reader, id, version, farm int) (*records.Rule, *catalog.Catalog, error) {
	key := [2]int{id, version}
	c.mu.Lock()
	defer c.mu.Unlock()
	rule := c.rules[key]
	if rule == nil {
		stored, err := index.Get[records.Rule](from, index.LostRules.Key(uint64(id), uint64(version)))
		if rule = stored.Value; rule == nil {
			return nil, nil, err
		}
	}
	cat := c.catalogs[rule.Catalog]
	if cat == nil {
		stored, err := index.Get[catalog.Catalog](from, index.LostCatalogs.Key(uint64(rule.Catalog)))
		if cat = stored.Value; cat == nil {
			return nil, nil, err
		}
	}
	if c.rules == nil || len(c.rules) >= cachedRules || len(c.catalogs) >= cachedCatalogs {
		c.rules, c.catalogs = map[[2]int]*records.Rule{}, map[int]*catalog.Catalog{}
	}
	c.catalogs[rule.Catalog] = cat
	if rule.StandIns == nil { // Otherwise more may come.
		c.rules[key] = rule
	} else if farm != 0 && !rule.HasStandIn(farm) {
		return nil, nil, nil
	}
	return rule, cat, nil
}

// RecoverRule asks a farm for a version, and adds it to a batch.
func RecoverRule(from index.Reader, b *archive.Batch, farm, id, version int, ask func(records.Ask) (*records.Answer, error)) error {
	answer, err := ask(records.Ask{Rule: id, Version: version})
	if err != nil {
		return err
	}
	rule := answer.Rule
	if rule == nil || rule.ID != id || rule.Version != version {
		return ErrNotAtFarm
	}
	stored, err := index.Get[catalog.Catalog](from, index.LostCatalogs.Key(uint64(rule.Catalog)))
	if err != nil {
		return err
	}
	b.If = append(b.If, stored.Unchanged())
	cat := stored.Value
	if cat == nil {
		if answer, err = ask(records.Ask{Catalog: rule.Catalog}); err != nil {
			return err
		}
		if cat = answer.Catalog; cat == nil || cat.Version != rule.Catalog || cat.Validate() != nil {
			return ErrNotAtFarm
		}
		index.Set(b, stored.Key, cat)
	}
	if err := rule.Plan.Check(cat); err != nil {
		return fmt.Errorf("%w: %w", ErrNotAtFarm, err)
	}
	known, err := index.Get[records.Rule](from, index.LostRules.Key(uint64(id), uint64(version)))
	if err != nil {
		return err
	}
	kept := *cmp.Or(known.Value, rule)
	if kept.Catalog != rule.Catalog {
		return ErrNotAtFarm
	}
	if kept.Plan.DiffersByRelease(cat) {
		kept.StandIns = append(kept.StandIns, records.StandIn{Farms: []int{farm}, Plan: rule.Plan})
	}
	b.If = append(b.If, known.Unchanged())
	index.Set(b, known.Key, kept)
	return nil
}

// AwaitsRule reports whether an alert was stored without its rule.
func AwaitsRule(row *index.Row) bool {
	if !row.Committed() || row.Open || row.Alert.ByHand != nil {
		return false
	}
	latest := row.Latest()
	return latest.IsVoid()
}
