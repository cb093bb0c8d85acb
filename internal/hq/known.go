package hq

import (
	"encoding/binary"
	"errors"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// known is what a search needs besides the alerts.
func (h *HQ) known() *index.Known {
	k := &index.Known{RuleOf: h.RuleOf, EachRule: h.eachRule}
	if v := h.view(); v != nil {
		k.Reviews = v.snapshotReviews
	}
	return k
}

// eachRule visits every version of every rule, with those that a restore had lost.
func (h *HQ) eachRule(visit func(*records.Rule, *catalog.Catalog)) error {
	var versions [][3]int // Id, version and, for a lost one, farm.
	collect := func(key, _ []byte) bool {
		var numbers [3]int
		for i := range (len(key) - 1) / 8 {
			numbers[i] = int(binary.BigEndian.Uint64(key[1+8*i:]))
		}
		versions = append(versions, numbers)
		return true
	}
	err := h.archive.Scan(index.Rules.Range(), collect)
	own := len(versions)
	if err = errors.Join(err, h.archive.Scan(index.LostRules.Range(), collect)); err != nil {
		return err
	}
	for i, v := range versions {
		var rule *records.Rule
		var cat *catalog.Catalog
		if i < own {
			rule, cat, err = h.ownRule(v[0], v[1])
		} else {
			rule, cat, err = h.rules.lost.Get(h.archive, v[0], v[1], v[2])
		}
		if err != nil {
			return err
		} else if rule == nil || cat == nil {
			continue
		}
		visit(rule, cat)
		for _, standIn := range rule.StandIns {
			visit(rule.At(standIn.Farms[0]), cat)
		}
	}
	return nil
}
