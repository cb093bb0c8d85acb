package restore

import (
	"encoding/binary"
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
// Each farm's are kept apart, since the same numbers may have meant something else at another.

// ErrNotAtFarm says that a farm can't give a version back.
var ErrNotAtFarm = errors.New("the farm has no such version")

// The caches are emptied when they reach these sizes.
const cachedRules, cachedCatalogs = 8192, 128

// LostRules reads the versions that farms have given back. The zero value is ready.
type LostRules struct {
	rules    givenBack[records.Rule]
	catalogs givenBack[catalog.Catalog]
}

// Get returns a version that a farm has given back, or nils. Farm zero stands for any.
func (c *LostRules) Get(from index.Reader, id, version, farm int) (*records.Rule, *catalog.Catalog, error) {
	if shared := index.LostRules.Key(uint64(id), uint64(version)); farm == 0 {
		if err := from.Scan(archive.Prefix(shared), func(key, _ []byte) bool {
			if len(key) > len(shared) {
				farm = int(binary.BigEndian.Uint64(key[len(shared):]))
			}
			return farm == 0
		}); err != nil {
			return nil, nil, err
		}
	}
	rule, err := c.rules.get(from, index.LostRules.Key(uint64(id), uint64(version), uint64(farm)), cachedRules)
	if rule == nil || rule.StandIns != nil && !rule.HasStandIn(farm) {
		return nil, nil, err
	}
	cat, err := c.Catalog(from, rule.Catalog, farm)
	if cat == nil {
		return nil, nil, err
	}
	return rule, cat, nil
}

// Catalog returns a version that a farm has given back, or nil.
func (c *LostRules) Catalog(from index.Reader, version, farm int) (*catalog.Catalog, error) {
	return c.catalogs.get(from, index.LostCatalogs.Key(uint64(version), uint64(farm)), cachedCatalogs)
}

// givenBack caches records whose keys end in a farm.
type givenBack[T any] struct {
	mu    sync.Mutex
	byKey map[string]*T
}

func (c *givenBack[T]) get(from index.Reader, key []byte, most int) (*T, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range [][]byte{key, key[:len(key)-8]} { // Release 0.3.0 kept one for all farms.
		if cached := c.byKey[string(key)]; cached != nil {
			return cached, nil
		}
		stored, err := index.Get[T](from, key)
		if err != nil {
			return nil, err
		}
		if stored.Value != nil {
			if c.byKey == nil || len(c.byKey) >= most {
				c.byKey = map[string]*T{}
			}
			c.byKey[string(key)] = stored.Value
			return stored.Value, nil
		}
	}
	return nil, nil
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
	cat, err := RecoverCatalog(from, b, farm, rule.Catalog, ask)
	if err != nil {
		return err
	}
	if err := rule.Plan.Check(cat); err != nil {
		return fmt.Errorf("%w: %w", ErrNotAtFarm, err)
	}
	index.Set(b, index.LostRules.Key(uint64(id), uint64(version), uint64(farm)), rule)
	return nil
}

// RecoverCatalog asks a farm for a version, unless it has given that back, and adds it to a batch.
func RecoverCatalog(from index.Reader, b *archive.Batch, farm, version int, ask func(records.Ask) (*records.Answer, error)) (*catalog.Catalog, error) {
	stored, err := index.Get[catalog.Catalog](from, index.LostCatalogs.Key(uint64(version), uint64(farm)))
	if b.If = append(b.If, stored.Unchanged()); err != nil || stored.Value != nil {
		return stored.Value, err
	}
	answer, err := ask(records.Ask{Catalog: version})
	if err != nil {
		return nil, err
	}
	cat := answer.Catalog
	if cat == nil || cat.Version != version || cat.Validate() != nil {
		return nil, ErrNotAtFarm
	}
	index.Set(b, stored.Key, cat)
	return cat, nil
}

// AwaitsRule reports whether an alert was stored without its rule or, for a snapshot by hand, its catalogue.
func AwaitsRule(row *index.Row) bool {
	if !row.Committed() || row.Open {
		return false
	}
	latest := row.Latest()
	return len(row.Revisions) == 0 || latest.IsVoid()
}
